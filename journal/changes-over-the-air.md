# Changing links and nets over the air

## The problem

In a trial as a new user, with real processes, adding a station to a net cut off every unchanged station until it had a new file and a restart, 6 minutes later.
The net's keys were derived from the whole station list, and each frame's fields from its length. A new link needed files and restarts at both ends,
and one radio on two nets was refused. With two modem ports, an order took 132 and 138 s after retuning.

## Station lists

| Option | Verdict |
|---|---|
| A term uses the shortest list that any station has | Not built. A returning station would push the new one out until it had the update. |
| Every frame states the number of stations | Not built. It costs 5 bits a frame, and plans of two sizes would meet in one term. |
| Grants carry the added server IDs | Not built. A grant already fills a short slot, and the IDs are of no use without the public keys. |
| **The term states the number, and keys bind only the shared prefix** | Built. The number fits into unused bits of the 31-byte grant, so no frame grew. |

A station with a short list has no session with the stations that it does not know. If the gateway is such a station, the new one takes a relay as its
parent, and the penalty for the failed join keeps it there for 15 minutes or more after the gateway has the update. That costs airtime and no message.
A net's update is not a security measure: a station that leaves only stops using its slot, and retirement is what shuts one out. Excluding it would have cut it off from the correction of a mistake.

## Mistakes

The invariant is that **a change never separates the two ends of the connection that it changes**. The federation then stays as connected as it was.

| Option | Verdict |
|---|---|
| Keep the old link beside the new one | Two links with one address or device cannot be told apart, and each would have the whole budget. |
| Undo the change if this server is cut off | The hub's end is not cut off, so it would keep a removal that strands the camp. |
| Undo it if the peer is listed as unreachable | That list can be half an hour late, and proves nothing about a server that it omits. |
| Return to the old settings, and stay there while the link is down | Fails when the old address is the broken one and the peer was off during the trial. |
| **A trial, ended by the peer's answer to a nonce, and random alternation while the link is down** | Built. Each end decides alone, so no agreement is needed. |

A removal starts its trial only when the peer answers, so a camp that is off causes no restarts. At first it started at that answer, before this end's own answer had left. The peer then
changed its address minutes later, or in another trial, so a trial now starts 60 s after the answer. A failed trial is repeated after 1, 2, 4 and up to 32 hours, and
costs the stranded camp 15 minutes each time, until the correction comes. An addition needs no trial, but must not make a working connection invalid; one that needs the address
of a removed link takes effect with that removal's trial.

A trial cannot tell that a budget is too small. A model that tested this typed 30,000 bytes a month for 30,000,000: the trial passed, traffic spent the budget, and the correction's own checks then
waited for it. An update that only raises a budget therefore needs no trial, so the end that gets it first can send it on. The other end still had to pay for a handshake,
and on real processes the link was still down 50 minutes later. Letting it use the allowance's margin would have cost the cover for lost disks, and an update need not fit one datagram. So the first end now sends a notice, on which the second at most doubles its budget.
The same run then ends with the correction at both ends.

An update is TOML, of about 200 bytes with its signature for a net of three. A binary form would save about 100 bytes on a rare message, and need a new format for each new setting.
It is addressed to its camps. Relays and the holders of its second copies store it too.

## Unlisted links

A handshake does not name its sender, so a hub would have to try every key of the roster for each unknown datagram, and still lack the link's rate and budget.
A request of the same length replaces every second handshake datagram instead. On loopback, the link was up 1 s after `thicket link add`.
With a daily budget of 50,000 bytes it at first never came up: that is under 40 broadband frames, so it was paced from empty. Such a link now has frames of 240 bytes.

## Exchanged serial devices

A net on a metered link's device exceeds that link's budget. The first version silenced both devices once each other's datagrams arrived. If the end without the fault noticed first,
it fell silent, and the faulty end never did. Now only nets are suspended, and a link's handshakes, which its budget covers, keep showing the fault to both ends.

That needed another camp in range, and equal address headers. The rule is now the reverse: a device may be the metered modem until a datagram shows that it, or that modem, is what its name says. Until then it gets 3% of that budget, from the allowance's margin.
Total silence would deadlock two camps that start while their metered link is cut, and a bucket that starts empty would delay their net by hours, so its burst is stored instead.
The cost remains for such camps if all their first frames are lost: one frame in 15 minutes under 230 kB a day. USB serial numbers would avoid that, but pseudo-terminals and cheap adapters have none.

## Results

Real processes on real Dire Wolf modems at 1,200 baud, with one message every 3 s, by `tests/modems/run_changes.py`, before plans were sent a cycle ahead. No message was lost in any run, and no running server was restarted.

| Seed | 1 | 501 | 502 | 503 |
|---|---:|---:|---:|---:|
| An order reaches the ninth station, from its first start | 64 s | 73 s | 71 s | 84 s |
| Its order reaches a station that starts with its old files, from that start | 69 s | 43 s | 43 s | 60 s |
| The slowest message between the seven others, before the change | 17 s | 20 s | 39 s | 14 s |
| The same, from the change on | 50 s | 51 s | 48 s | 48 s |
| An order after the team's first retuning, to a net whose key it lacks | 30 s | 18 s | 26 s | 38 s |
| The slowest after three further ones | 17 s | 17 s | 17 s | 19 s |

Seed 504 has 67, 54, 17, 33, 31 and 17 s. The target for the team was 120 s. I did not separate what the new term and the two catch-ups each add to the others' latency.

## What stands in the way

- **A team's own messages reach the net that it has just left about 9 minutes late** (seed 503). Its former parent stands in the trees for it until that session times out, and so does not
  request its log from the links. The parent could drop a child that it no longer hears once a link neighbour names a longer log of it, as `remove_moved_child` does within one net. In that run it learned
  of the message only after 4 minutes, so a flag in the join that shortens a mobile child's timeout would gain more. Neither is built.
- A change of a server's links restarts its protocol engine, and so all its sessions. The engine's modules index their state by link. A hub with hundreds of links pays that for each new camp.
- A net's rate, profile and budgets do not change over the air, since every modem has to change at once. Nor can all stations move to a net of another name: those that switch first no longer answer the others' checks.
- The accepted changes are in the data directory. After a lost disk a server starts from its files, and is cut off if none of their links still exists.
- Two outdated directories can give one number of a net to two camps. A server keeps the list that it has and warns, but those two camps can then be mistaken for each other until they have the same files.
- A new station that starts before its net has the update jams that net like a foreign one.
- The simulator cannot change a node's links, so trials are tested only on whole servers, and no fuzzer covers them.
