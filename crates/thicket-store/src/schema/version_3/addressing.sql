-- NULL unless the message names recipients or is encrypted. Once an encrypted message is shown, `room`, `user` and
-- `payload` are its plaintext, and this column also has the room and the payload as they cross the links.
ALTER TABLE messages ADD COLUMN addressing BLOB;
