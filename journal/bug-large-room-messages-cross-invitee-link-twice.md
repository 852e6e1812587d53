# Each message of a large private room crosses a new invitee's link twice (open)

**Found by** a model that retested the fixes independently on real processes.

**How it showed.** A camp was invited to an existing private room of over 12 camps, and joined. For the messages that another member wrote in the next 20 minutes, its link carried 1.92 times the bytes
of a founding member's link. It takes no fault. Release 3ade0ca sends each message once.

**Cause.** An invitee may pass a message in its origin's log before it subscribes. Since e2056c6, the inviter therefore encloses every message that was sent up to `SUBSCRIPTION_DELAY_MINUTES` after
the subscription (`may_precede_subscription` in `directory/history.rs`). It cannot tell which of those the subscription has delivered.

**Status.** Open. No fix has been attempted. Undoing e2056c6 would lose the messages that the invitee has passed.

**Tests.** `known_issue_new_invitee_of_large_room_is_sent_each_text_twice` in `directory/tests/invitations.rs` is expected to fail.
