-- Finds the previews that a read passes after their messages have replaced them, however long the backlog between the two is.
CREATE INDEX timeline_replaced_previews ON timeline (preview_position) WHERE preview_position NOT NULL;
