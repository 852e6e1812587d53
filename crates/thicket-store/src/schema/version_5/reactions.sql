-- No query lists corrections and withdrawals by position any more.
DROP INDEX revisions_by_position;
