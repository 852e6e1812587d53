# A backlog of long messages starved live ones, and took half of a link

**Found by** a model that tested overload independently.

**How it showed.** On 300 bps, live reports took 1,350 s beside a backlog of 100 reports that each exceeded a frame. Short live messages that needed 70% of the
link fell 580 s behind.

**Cause.** All transfers shared 8 slots and every second frame. Neither starting one nor sending its fragments was charged to the catch-up's fifth.

**Fix.** A transfer has the class of its message. Each class has its own slots, and the fragments of catch-up are sent and charged as catch-up.

**Failed attempt.** With that alone, the backlog got less than its fifth: a scan that waited for a live slot ended the frame. Such a scan now gives up its turn.

**Cost.** A backlog of long messages takes longer while live messages fill the link, as one of short messages does.

**Test.** `long_live_messages_overtake_backlog_of_long_messages`, `backlog_of_long_messages_takes_fifth_of_link_that_live_messages_need` and
`backlog_of_long_messages_progresses_while_live_messages_fill_link`.
