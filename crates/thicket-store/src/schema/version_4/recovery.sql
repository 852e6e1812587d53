-- 1 from the transaction that reveals lost commits until the server has announced its disk loss.
ALTER TABLE recovery ADD COLUMN needs_loss_notice INTEGER NOT NULL DEFAULT 0;
