# The text model

## Problem

Text is most of every frame, so bits a message set the capacity of every link. zstd with a dictionary needs 298 bits
for a 60-byte message. The requirement was 132 bits and the goal 120, in integer arithmetic, from a file of at most
16 MB. The simulator codes 15,000 bodies in a run, which added a target of 1 ms a message.

**Result: 123.4 bits. The goal is missed by 3.4.**

All figures come from real processes on a shared 32-core AMD EPYC, usually oversubscribed, so times are upper bounds.
Each size is one deterministic run, and each network was trained with one seed. Choices were made on the first 5,000
lines of the relief mix (the "tuning lines", 125.0 bits with the final model). The other 10,000 give 122.7.

## Context mixing, a network, or both

Whole relief mix, length included.

| Model | File | Bits | Operational lines |
| --- | ---: | ---: | ---: |
| Pruned order-4 byte n-gram, the first version (commit 9fb5c2b); 172.8 measured, plus about 9 for the length | 0.8 MB | 182 | |
| Context mixing alone: counts over a network of zeros | 12.4 MB | 138.0 | 130.1 |
| Network alone | 3.6 MB | 127.8 | 116.8 |
| Network and counts within the message | 3.6 MB | 127.2 | 116.9 |
| The same and a 3 MB table | 6.6 MB | 125.7 | 115.3 |
| The same and a 6 MB table | 9.6 MB | 124.5 | 114.7 |
| **The same and a 12 MB table** | 15.6 MB | **123.4** | 114.0 |

The largest table won because airtime is the scarce resource and the file is shared between processes.
`thicket codec train --max-table-bytes` builds the smaller ones. Context mixing alone takes 0.3 ms a message.

## Speed: the limit is the cache

A decoder reads every weight once for each step. A microbenchmark read weights at 100 to 150 GB/s from the 1 MB L2 cache
and at 60 GB/s from L3. One millisecond therefore allows about 60 MB: 1 MB for each byte, or 2.7 MB for each token.
So the network predicts tokens. Vocabularies of 1,024, 2,048 and 4,096 give 26.3, 22.3 and 19.5 tokens a message. I took
the middle one without comparing their compression.

| Version, 2.1 million layer weights, no table | ms a message |
| --- | ---: |
| 8-bit weights | 1.46-1.73 |
| Scaling, gates and softmax compiled for AVX-512 too; their share of the profile fell from 28% to 11% | 1.43 |
| 4-bit weights, 1.0 MB in all | 0.50-0.82 |

Rounding to 4 bits after training cost 0.4 bit on a barely trained network, which misled me: after two epochs it cost
2.4 bits. The later stages train through the rounding instead. The final cost of 4 bits against 8 is unmeasured.

## Ending a message

The protocol must carry the length anyway, because relays do not run the model. So the coder has no end symbol, and bit
strings of different lengths are different codes. `bit_count` comes out 1.2 to 1.6 bits *below* the cross-entropy of the
tokens. Final punctuation would predict the end a second time, so normalization moves it to the front; I estimate one
bit for that, but did not train without it.

| Code for the length, on an early network; all but the table are computed from cross-entropies | Bits |
| --- | ---: |
| Exp-Golomb, order 6 | 8.86 |
| Rice, 6 low bits | 8.48 |
| First table of ranges | 8.36 |
| Entropy | 8.16 |

Refitting the table gained another 0.08. An exact enumeration of messages by rank could save about one more bit, by my
estimate. It needs the whole mixed distribution at each step and a search over lengths, so I did not build it.

## The count table

Tuning lines, with a network of two epochs: 135.6 bits alone, 135.0 with counts within the message.

| Table | Table size | Bits |
| --- | ---: | ---: |
| Token contexts of 7 orders, 8-byte records, most frequent contexts kept | 8 MB | 133.3 |
| The same, unpruned | 62 MB | 128.4 |
| 7 byte and word contexts | 8 MB / 51 MB | 133.5 / 128.5 |
| Last word only, unpruned | 9 MB | 130.5 |
| Last word and last two words, unpruned | 23 MB | 128.8 |
| The same and last three words | 32 MB | 128.7 |
| Last two bytes, word and two words, 4-byte records | 6 MB / 12 MB | 131.5 / 129.0 |
| The same, contexts ranked by occurrences for each record | 6 MB / 12 MB | 130.4 / 128.9 |

I first concluded from the top row that counts add little. That was wrong: the network already knows the frequent
contexts, and all the gain is in the rare ones that the pruning dropped. Fewer kinds of context and smaller records
made room for them.

| Further change, each alone | Gain in bits | Kept |
| --- | ---: | --- |
| Separate mixer weights for continuing a word and for starting one (since split into four sets) | 0.43 | yes |
| Extra weights selected by how far the network agrees with the counts | 0.09 | no |
| Shortest context of 1 byte instead of 2 | 0.04 | yes |
| Shortest context of 3 bytes instead of 2 | -0.25 | no |
| 30,000 generated lines in the counts | -0.06, and 6.7 on operational lines | yes |

Without the generated lines, the table made operational text 2.3 bits worse than the network alone.

## Training the network

The plan was to train a large LSTM and a transformer on a GPU and distil them into this network. No GPU was available.
That code only ever ran on toy sizes, and was discarded. The network saw about 7.5 epochs on 10 CPU threads, and its
validation loss was still falling. **Longer training is the most likely way to reach 120 bits.**

An epoch is the 18.5 MB corpus less 2% held out, with the disaster sources twice, plus fresh generated lines: operational
text (7% of the corpus's line count) and texting style (20%). Nothing was taken from the NUS SMS source, but the texting
rules were added in the knowledge that the mix contains SMS. The gain from generated text in the network is unmeasured.

| Run | Settings | Cross-entropy of the tuning lines after each epoch |
| --- | --- | --- |
| 45 s trials | Without and with the token-pair embedding | 157.4 and 150.3 |
| Abandoned | Learning rate 0.004, pair embedding at 5 times that | 128.2, 125.9, 125.7 |
| Stage 1 | 0.002, slower pair embedding with more weight decay | 130.0, 126.1 (128.5 at 4 bits) |
| Stage 2 | 4-bit weights, dropout 0.12, 15% of lines split into shorter tokens at random | 128.0, 127.2 |
| Stage 3 | Dropout 0.07 with one mask a row, 10% split | 126.1, 125.4 |
| Stage 4 | 41,000 tokens a step, dropout 0.05, rate decayed to 0 in 378 steps | Not recorded; held-out lines went from 115.7 to 111.6 |

What cost time:

- The first run stalled. I suspect that the pair embedding memorized rare pairs, but changed three settings at once.
- PyTorch draws dropout masks on one thread, which took about 40% of a step until each row shared one mask.
- On an oversubscribed machine, OpenMP spent 92% of its time at barriers, and an epoch went from 80 s to over 7 minutes.
  One thread for each batch, with one join for each step, restored progress.

## Adapting to an archive

`thicket codec train` must work without Python. Backpropagation in Rust would need floating point and minutes to hours.
Counting and refitting the mixer takes seconds and is exactly reproducible. On letter-rotated Swahili, which the network
cannot predict at all, 13,215 lines bring 401 bits down to 111; the built-in model takes 112 on the same lines unrotated.
So the trainer does not touch the network.

## Not verified

The test vectors pass with the AVX-512 kernel, and under QEMU with the AVX2 and portable kernels (`-cpu Haswell` and
`-cpu Nehalem`). They have not been run on ARM, and the speed of the other two kernels is unmeasured.
