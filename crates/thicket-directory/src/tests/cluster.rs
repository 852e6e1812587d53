//! Directories that exchange messages without links or logs, in an order that each test chooses.

use super::*;

pub const SERVER_COUNT: u16 = 16;

pub struct Server {
    pub directory: Directory,
    pub store: Box<Store<MemoryStorage>>,
    pub private_key: Key,
    pub incarnation: u32,
    /// The indexes in [`Cluster::messages`] that this disk has.
    pub received: BTreeSet<usize>,
    /// The indexes that the logs have passed while they were not for this server.
    pub skipped: BTreeSet<usize>,
    pub subscriptions: BTreeSet<RoomId>,
    /// The depth of the last [`Action::Backfill`].
    pub backfill_depth: u32,
    pub shown: Vec<(Arc<Message>, Delivery)>,
    pub unreadable_ids: Vec<MessageId>,
}

pub struct Cluster {
    pub now: Instant,
    /// The wall clock of every server.
    pub unix_time_s: u64,
    pub roster: Arc<Roster>,
    pub servers: Vec<Server>,
    /// Every message, in the order sent.
    pub messages: Vec<Arc<Message>>,
}

pub fn get_user(address: &str) -> UserId {
    let (name, server) = address.split_once('@').unwrap();
    UserId { server: ServerId(server.parse().unwrap()), name: name.into() }
}

/// A message's sequence number is its index in [`Cluster::messages`].
fn compare_messages(_: &mut Store, id: MessageId, reference: MessageId) -> std::cmp::Ordering {
    id.sequence.cmp(&reference.sequence)
}

impl Cluster {
    /// Each server has the accounts `amina` and `jean`.
    pub fn new() -> Self {
        let build_entry = |index| RosterServer {
            public_key: derive_public_key(&[index as u8 + 1; 32]),
            version: 0,
            is_retired: false,
        };
        let roster = Arc::new(Roster { servers: (0..SERVER_COUNT).map(build_entry).collect(), ..Roster::default() });
        let mut cluster =
            Self { now: Instant::default(), unix_time_s: 0, roster, servers: Vec::new(), messages: Vec::new() };
        for index in 0..SERVER_COUNT {
            let server = cluster.start_server(index.into(), [index as u8 + 1; 32], MemoryStorage::default());
            cluster.servers.push(server);
            ["amina", "jean"].iter().for_each(|name| cluster.set_account(&format!("{name}@{index}"), 1, false));
        }
        cluster
    }

    pub fn start_server(&self, index: usize, private_key: Key, storage: MemoryStorage) -> Server {
        let federation = Arc::new(Federation::new(Vec::new(), 1, 1).unwrap());
        let config = Config {
            roster: self.roster.clone(),
            accepts_any_user: false,
            private_key,
            server: ServerId(index as u16),
            previous_private_key: None,
            history_limit: None,
            carried_servers: Vec::new(),
            federation,
            links: Vec::new(),
            modems: Vec::new(),
            nets: Vec::new(),
            text_model: 0,
        };
        let mut store = Box::new(Store { error: None, storage });
        let incarnation = self.servers.get(index).map_or(0, |previous| previous.incarnation + 1);
        let rng = ChaCha12Rng::seed_from_u64((index as u64) << 32 | u64::from(incarnation));
        let directory = Directory::load(self.now, &config, &mut *store, rng).unwrap();
        let (received, skipped, subscriptions, backfill_depth, shown, unreadable_ids) = Default::default();
        Server {
            directory,
            store,
            private_key,
            incarnation,
            received,
            skipped,
            subscriptions,
            backfill_depth,
            shown,
            unreadable_ids,
        }
    }

    /// Starts server `index` on an empty disk that has only its accounts.
    pub fn wipe_server(&mut self, index: usize) {
        let mut storage = MemoryStorage::default();
        storage.accounts = self.servers[index].store.storage.accounts.clone();
        self.servers[index] = self.start_server(index, self.servers[index].private_key, storage);
    }

    pub fn replace_key_and_disk(&mut self, index: usize) {
        let entry = RosterServer { public_key: derive_public_key(&[99; 32]), version: 1, is_retired: false };
        self.edit_roster(|roster| roster.servers[index] = entry);
        self.servers[index].private_key = [99; 32];
        self.wipe_server(index);
    }

    /// Restarts server `index` with `private_key`, and gives every server the roster with that key.
    pub fn replace_key(&mut self, index: usize, private_key: Key) {
        let roster = Arc::make_mut(&mut self.roster);
        roster.replaced_keys.push((ServerId(index as u16), roster.servers[index].public_key));
        roster.servers[index].public_key = derive_public_key(&private_key);
        roster.servers[index].version += 1;
        self.servers[index].private_key = private_key;
        self.restart_server(index);
        self.edit_roster(|_| {});
    }

    /// Makes server `index` one that a server of 3ade0ca has invited or appointed.
    pub fn delete_certificates(&mut self, index: usize, room: RoomId) {
        self.call_directory(index, |directory, now, store| {
            let mut room = directory.copy_room(room);
            room.extension.certificates.clear();
            directory.save_room(now, store, room);
        });
    }

    pub fn restart_server(&mut self, index: usize) {
        let server =
            self.start_server(index, self.servers[index].private_key, self.servers[index].store.storage.clone());
        let Server { received, skipped, shown, .. } = std::mem::replace(&mut self.servers[index], server);
        let server = &mut self.servers[index];
        (server.received, server.skipped, server.shown) = (received, skipped, shown);
        self.call_directory(index, |_, _, _| ());
    }

    /// Restores `backup` over the readable disk of server `index`, and synchronizes all servers.
    pub fn restore_server(&mut self, index: usize, mut backup: MemoryStorage) {
        let replaced = self.servers[index].store.storage.load_directory_entries().ok();
        for (key, value) in carry_over_entries(backup.load_directory_entries().unwrap(), replaced).unwrap() {
            backup.put_directory_entry(&key, Some(&value)).unwrap();
        }
        self.servers[index] = self.start_server(index, self.servers[index].private_key, backup);
        self.synchronize_all();
    }

    /// Backs server `index` up, runs `change`, destroys the records that it has sent, and restores the backup.
    pub fn restore_after_unsent_change<T>(&mut self, index: usize, change: impl FnOnce(&mut Self) -> T) -> T {
        let (backup, message_count) = (self.servers[index].store.storage.clone(), self.messages.len());
        let result = change(self);
        self.messages.truncate(message_count);
        self.restore_server(index, backup);
        result
    }

    pub fn set_account(&mut self, address: &str, id: u32, is_disabled: bool) {
        let user = get_user(address);
        let accounts = &mut self.servers[usize::from(user.server.0)].store.storage.accounts;
        accounts.insert(
            user.name.to_string(),
            Account { id: AccountId(id), is_disabled, is_reclaiming: false, is_new: false },
        );
    }

    pub fn edit_roster(&mut self, edit: impl FnOnce(&mut Roster)) {
        edit(Arc::make_mut(&mut self.roster));
        for index in 0..self.servers.len() {
            let roster = self.roster.clone();
            self.call_directory(index, |directory, now, store| directory.set_roster(now, store, roster));
        }
    }

    pub fn call_directory<T>(
        &mut self,
        index: usize,
        call: impl FnOnce(&mut Directory, Instant, &mut Store) -> T,
    ) -> T {
        let server = &mut self.servers[index];
        let output = call(&mut server.directory, self.now, &mut *server.store);
        while let Some(action) = self.poll_action(index) {
            let server = &mut self.servers[index];
            match action {
                Action::Send(outgoing) => drop(self.append_message(index, outgoing)),
                Action::Show(message, delivery) if message.kind == MessageKind::Text || message.kind.is_revision() => {
                    let is_new = server.store.storage.show_message(&message, delivery).unwrap();
                    let (store, shown) = (&mut *server.store, (&*message, delivery));
                    server.directory.handle_shown_message(self.now, store, shown, is_new, &mut compare_messages);
                    server.shown.extend((is_new && message.kind == MessageKind::Text).then_some((message, delivery)));
                }
                Action::Show(message, delivery) if message.kind == MessageKind::Directory => {
                    server.store.storage.show_message(&message, delivery).unwrap();
                }
                Action::Enclose { enclosure, room, message_ids } => {
                    let relation = Relation { message: enclosure, kind: MessageKind::ROOM_HISTORY, room };
                    message_ids.into_iter().for_each(|id| server.store.storage.put_relation(id, relation).unwrap());
                }
                Action::Store { message, plaintext, .. } => {
                    server.store.storage.insert_message(&message).unwrap();
                    server.directory.actions.push_front(Action::Show(plaintext, Delivery::History));
                }
                Action::SetSubscription { room, is_subscribed: true } => drop(server.subscriptions.insert(room)),
                Action::SetSubscription { room, .. } => drop(server.subscriptions.remove(&room)),
                Action::BackfillFrom(first) => {
                    server.skipped.retain(|&other| self.messages[other].id.log.origin != first.log.origin)
                }
                Action::Backfill { origin, depth, .. } => {
                    server.backfill_depth = depth;
                    server.skipped.retain(|&other| self.messages[other].id.log.origin != origin);
                    // A backfill releases the stored texts again.
                    server.received.retain(|&other| {
                        let message = &self.messages[other];
                        message.id.log.origin != origin
                            || message.kind != MessageKind::Text
                            || server.store.storage.is_shown(message.id).unwrap()
                    });
                }
                Action::ShowIfAfter(message, delivery, last) => {
                    if message.id.sequence > last.sequence {
                        server.directory.actions.push_front(Action::Show(message, delivery));
                    }
                }
                Action::Show(..) | Action::Report(_) | Action::Withdraw(_) => {}
                Action::ReportUnreadable(id) => server.unreadable_ids.push(id),
            }
        }
        output
    }

    /// Like the engine, serves the members of server `index` once it has shown all of its own messages.
    fn poll_action(&mut self, index: usize) -> Option<Action> {
        let is_own = |&other: &usize| usize::from(self.messages[other].id.log.origin.0) == index;
        while self.servers[index].directory.actions.is_empty()
            && self.servers[index].directory.has_unserved_members()
            && !self.list_missing(index).iter().any(is_own)
        {
            let Server { directory, store, .. } = &mut self.servers[index];
            directory.serve_members(self.now, &mut **store, &mut compare_messages);
        }
        self.servers[index].directory.poll_action()
    }

    pub fn append_message(&mut self, index: usize, outgoing: Outgoing) -> Arc<Message> {
        let log = LogId { origin: ServerId(index as u16), incarnation: self.servers[index].incarnation };
        let mut message =
            outgoing.draft.clone().into_message(MessageId { log, sequence: self.messages.len() as u32 }, 0, 0);
        message.sent_minute = (self.unix_time_s / 60) as u32;
        if message.kind.is_chat() {
            message.sort_after(self.servers[index].store.storage.get_last_rank(outgoing.real_room).unwrap());
        }
        self.servers[index].directory.finish_message(&outgoing, &mut message);
        assert!(message.has_valid_size(), "{outgoing} has {} bytes", message.payload.bytes.len());
        self.messages.push(Arc::new(message));
        self.messages[self.messages.len() - 1].clone()
    }

    pub fn deliver_message(&mut self, index: usize, message_index: usize) {
        let message = self.messages[message_index].clone();
        self.servers[index].received.insert(message_index);
        self.servers[index].store.storage.insert_message(&message).unwrap();
        self.call_directory(index, |directory, now, store| {
            directory.receive_message(now, store, &message, Delivery::InOrder)
        });
    }

    pub fn is_missing(&self, index: usize, message_index: usize) -> bool {
        let (server, id, message) = (&self.servers[index], ServerId(index as u16), &self.messages[message_index]);
        let is_due = message.id.log.origin == id
            || message.room == RoomId::FEDERATION
            || message.addressing.recipients.contains(&id)
            || server.subscriptions.contains(&message.room);
        is_due && !server.received.contains(&message_index) && !server.skipped.contains(&message_index)
    }

    /// Lists the messages that are for server `index` and that it lacks.
    pub fn list_missing(&self, index: usize) -> Vec<usize> {
        (0..self.messages.len()).filter(|&other| self.is_missing(index, other)).collect()
    }

    /// Makes server `index` receive or skip each message of `origin` whose index is below `end`, in order.
    pub fn pass_log(&mut self, index: usize, origin: ServerId, end: usize) {
        for other in Vec::from_iter((0..end).filter(|&other| self.messages[other].id.log.origin == origin)) {
            if self.is_missing(index, other) {
                self.deliver_message(index, other);
            } else {
                self.servers[index].skipped.insert(other);
            }
        }
    }

    /// Delivers messages among `indexes`, and runs their timers, until nothing is left to do.
    pub fn synchronize_servers(&mut self, indexes: &[usize]) {
        loop {
            let initial_count = self.messages.len();
            for &index in indexes {
                for message_index in self.list_missing(index) {
                    if indexes.contains(&self.messages[message_index].id.log.origin.0.into()) {
                        self.deliver_message(index, message_index);
                    }
                }
            }
            self.now = self.now.add_seconds(1000.0);
            for &index in indexes {
                self.call_directory(index, |directory, now, store| directory.handle_timeout(now, store, || false));
            }
            if self.messages.len() == initial_count {
                return;
            }
        }
    }

    pub fn synchronize_all(&mut self) {
        self.synchronize_servers(&Vec::from_iter(0..self.servers.len()));
    }

    pub fn commit_plan(
        &mut self,
        author: &str,
        plan: impl FnOnce(&mut Directory, &mut Store, &Arc<str>) -> Result<Plan, RoomError>,
    ) -> Result<RoomId, RoomError> {
        let author = get_user(author);
        self.call_directory(author.server.0.into(), |directory, now, store| {
            let plan = plan(directory, store, &author.name)?;
            let room = plan.get_room();
            directory.commit_plan(now, store, plan);
            Ok(room)
        })
    }

    pub fn create_room(&mut self, author: &str, access: Access, invitees: &[&str]) -> RoomId {
        let description = Description { name: "medical".to_owned(), access, is_urgent: false };
        let invitees = invitees.iter().copied().map(get_user).collect();
        self.commit_plan(author, |directory, store, name| {
            directory.plan_creation(store, name, description, invitees, RoomOptions::default())
        })
        .unwrap()
    }

    /// Returns an invite-only room of `amina@0` that `members` have joined.
    pub fn create_joined_room(&mut self, members: &[&str]) -> RoomId {
        let room = self.create_room("amina@0", Access::InviteOnly, members);
        self.synchronize_all();
        members.iter().for_each(|member| self.change_room(member, room, Change::Join).unwrap());
        self.synchronize_all();
        room
    }

    pub fn change_room(&mut self, author: &str, room: RoomId, change: Change) -> Result<(), RoomError> {
        self.commit_plan(author, |directory, store, name| directory.plan_change(store, room, name, change)).map(drop)
    }

    pub fn appoint_administrator(&mut self, author: &str, room: RoomId, user: &str) {
        let change = Change::SetRole { user: get_user(user), role: Role::Administrator, is_granted: true };
        self.change_room(author, room, change).unwrap();
    }

    pub fn invite_user(&mut self, author: &str, room: RoomId, user: &str) {
        self.change_room(author, room, Change::Invite(get_user(user))).unwrap();
    }

    /// Makes server `index` receive or skip all that server `origin` has sent.
    pub fn pass_whole_log(&mut self, index: usize, origin: u16) {
        self.pass_log(index, ServerId(origin), self.messages.len());
    }

    pub fn send_payload(&mut self, author: &str, room: RoomId, payload: Payload) -> Result<Arc<Message>, RoomError> {
        let (UserId { server, name: user }, kind) = (get_user(author), MessageKind::Text);
        let draft = Draft { room, kind, priority: Priority::Normal, user, payload };
        let outgoing = self.call_directory(server.0.into(), |directory, now, store| {
            directory.check_draft(store, &draft)?.into_iter().for_each(|plan| directory.commit_plan(now, store, plan));
            Ok::<_, RoomError>(directory.prepare_draft(now, store, draft))
        })?;
        let message = self.append_message(server.0.into(), outgoing);
        self.call_directory(server.0.into(), |directory, now, store| {
            directory.record_written_text(now, store, room, get_user(author).name, message.id.log)
        });
        Ok(message)
    }

    pub fn send_text(&mut self, author: &str, room: RoomId, text: &str) -> Result<Arc<Message>, RoomError> {
        self.send_payload(author, room, text.as_bytes().to_vec().into())
    }

    pub fn get_room(&self, index: usize, room: RoomId) -> &Room {
        self.servers[index].directory.get_table().get_room(room).unwrap()
    }

    pub fn get_membership(&self, index: usize, room: RoomId, user: &str) -> Option<Membership> {
        self.get_room(index, room).get_membership(&get_user(user))
    }

    pub fn list_texts(&self, index: usize) -> Vec<&str> {
        self.servers[index].shown.iter().map(|(message, _)| str::from_utf8(&message.payload.bytes).unwrap()).collect()
    }

    /// Returns whether server `index` could decrypt `message` if it got hold of it.
    pub fn can_decrypt(&self, index: usize, message: &Arc<Message>) -> bool {
        self.servers[index].directory.preview_message(message).is_some()
    }
}
