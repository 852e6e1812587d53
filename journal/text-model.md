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
`-cpu Nehalem`). The speed of the other two kernels is unmeasured. [ARM](#arm) was tested with the second model.

# The second model: 25 languages

## Problem

The first model spent 257 bits on a message of the world mix, and 15 to 24 bits on a character of any script that it
had not seen. The requirements were 120 bits on the world mix, 121 on the relief mix and 8.5 bits a character for an
unseen alphabet, with goals of 110, 112 and 7, in 5 ms a message and 40 MB for both models.

**Result: 109.2 bits on the world mix, 117.5 on the relief mix, and 4.9 to 8.1 bits a character, 6.1 on average, in 18
unseen scripts. The relief mix misses its goal by 5.5 bits, and Haitian Creole costs 2.6% more than before.** The network
alone takes 113.5 and 118.9 bits. So the 17 MB of counts gain 4.3 bits on the world mix but only 1.4 on the relief mix.

Choices were made on lines held out from `train/`. The development files were only measured, once on a checkpoint and
once at the end. Each network was trained once, so no figure below isolates a part of the network.

## Size of the network

One core reads 20 to 25 GB/s from beyond its 2 MB L2 cache on this Xeon, so 5 ms allow about 4 MB for each of 18 tokens.
That is 7 or 8 million weights of 4 bits. Times are CPU time a message with the machine oversubscribed, when the first
model took 1.2 to 1.6 ms.

| Version, 7.3 million layer weights | Encode, ms | Decode, ms |
| --- | ---: | ---: |
| Test profile, with overflow checks | 9.7 | 14.9 |
| Release | 3.8 to 4.5 | 7.1 to 7.6 |
| The activation vectorized (17% of the profile: `clamp` on references branched), and software prefetch | 3.0 | 5.2 |

The final network has 6.8 million. The encoder unpacks each weight once for four tokens. An embedding of each token in
every block's values would have used the spare file size, but would have doubled what machines exchange in training, so
it was removed untried. The count table has that space instead.

## Distillation

The corpus has 9 million tokens, too few for this network. SmolLM2-135M was fine-tuned on the English sources with
adapters of rank 48, for 4.6 million tokens, and then sampled. It has other tokens than the codec, so the network learns
from its text and not from its probabilities. It may have seen some of these public texts in pretraining. SmolLM2-360M
wrote 13,700 lines of everyday and field messages from model-written prompts, which the teacher then imitated.

| Held-out lines, bits a message | Teacher, with the end | Network, without the end |
| --- | ---: | ---: |
| Common Voice, English | 57.2 | 68.1 |
| Disaster reports | 174.1 | 233.3 |
| Disaster SMS | 136.7 | 143.2 |
| Self-dialogue | 65.6 | 75.7 |
| Ubuntu IRC | 108.8 | 115.8 |

**The network is the limit, not the teacher.** The gap is largest on edited prose, where vocabulary and knowledge count.

The plan was a GPU, with a second teacher for the other languages. Three requests for one failed, so that code never ran
at full size and was discarded. One part is worth recording: to fit an upload limit, the teacher was compressed to 2.4
bits a weight by error-compensated rounding with steps set by sensitivity. Clipping levels at 127 raised its loss from
5.3 to 15.2, because a few huge weights matter; without clipping the loss rose by 0.42.

## Training on CPUs

24 virtual machines of 8 cores, some of which lost a quarter of their time to other tenants.

| Attempt | Result |
| --- | --- |
| Synchronous steps with OpenMP and a ring reduction | Over 9 s a step for the teacher; most machines waited |
| Workers that never wait, and two all-to-all exchanges (0.4 s for 24 MB, against 0.9 s for the ring) | 0.5 s a step |
| The teacher at a learning rate of 0.003 | Diverged; 0.0006 did not. The gradients are up to three steps old |
| The network with worker threads | 54,000 tokens/s: compiled kernels hold the interpreter lock |
| The same with processes and shared memory | 178,000 tokens/s, 0.63 s a step |

The network saw about 380 million tokens in 36 minutes, with 4-bit weights throughout, while two cores of each machine
went on sampling. An epoch had the samples so far, the English corpus once, the other sources three times, and about 10
million tokens from the grammars. The samples came to about 370 MB. Every source but one was still
improving when the learning rate reached zero, so this is not convergence.

## Counts

On a checkpoint at 30% of the training, for 4,575 held-out lines, with the length. A context is (words, most bytes).

| Table | Bits |
| --- | ---: |
| None | 116.9 |
| (1, 1), (1, 7), (2, 16), as in the first model; kept | 106.9 |
| (1, 3), (1, 12), (2, 24) | 107.1 |
| (1, 12), (2, 24), (3, 36) | 107.1 |
| (1, 5), (1, 24), (2, 32) | 107.4 |

I expected scripts of three bytes a letter to need longer contexts. They do not.

## Unseen scripts

Each letter of a script without tokens becomes one of 128 shared tokens. The network was trained on corpus lines whose
letters were replaced at random by those of such scripts, and on Hindi and Nepali shifted into the other Indic blocks.
It thus knows which code points are letters, but has seen no real text in them. I tested on real text in 18 such scripts
instead of training again with known ones left out.

## The length

The first model was measured with a fitted code for the length, 8.1 bits, while frames used Exp-Golomb at 8.7. Instead
of counting the worse code, frames now use the fitted one.

## ARM

The vectors of both built-in models and the codec's unit tests pass under QEMU 7.2 on `aarch64` and on `armv7`, at b820a73. These
were the commands of `scripts/test-arm` with Rust 1.94, and for `armv7` a standard library built from source. The speed on real
ARM boards is unmeasured.
