# Lists of users

12,000 accounts are about 300 kB, or seven hours on a 100 bps link, so they cannot be sent to every server.
[docs/manual/rooms.md](../docs/manual/rooms.md#finding-a-person) describes the result. Only the chosen option was built.

| Option | Verdict |
|---|---|
| A request and an answer as log messages with one recipient | Chosen. They cross nets and cuts, are priced, and need nothing new in the transport. They are stored until they expire |
| Unstored records along a tree, like delivery queries | A list needs fragments and repair, which only logs have |

A staff list is sensitive, so each message carries its own key, wrapped for its recipient: 24 bytes with the tag. The list is coded by the text model.
An answer holds its origin's later messages at the requester, so it is limited to 1,500 bytes before coding. A camp that fits sends everybody, whatever the search, and the
requester then answers each keystroke by itself. The page sends a request only when its button is pressed, and a server has at most one outstanding for each camp.

With real servers on fast loopback links, a list of 40 generated names arrives in 0.5 s, most of it for coding, and takes about 2,900 bits for 877 bytes. A
camp of 400 answers with its first 67 people in 0.8 s, and a search for one name in 0.03 s. Reading a stored list takes 2 ms.
