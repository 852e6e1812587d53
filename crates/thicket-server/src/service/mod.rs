//! The chat service, over which the native API and the Matrix API are thin layers.
//!
//! Each part owns its state, and holds only parts that [`Service::start`] creates before it.

mod account_data;
mod acknowledgements;
mod alerts;
mod authentication;
mod backlog;
pub mod camps;
mod coding;
mod database;
mod delivery;
mod devices;
mod early_previews;
mod entries;
mod error;
mod event_stream;
mod export;
mod feed;
mod files;
mod follower;
pub(crate) mod forms;
mod hints;
mod history;
mod indexer;
mod known_users;
mod membership;
mod omitted_positions;
mod previews;
mod profiles;
mod recent_messages;
mod relations;
mod restored_texts;
mod room_history;
mod rooms;
mod search;
mod selection;
mod sending;
mod session;
mod status;
mod unread;
mod user_list_format;
mod user_lists;
mod view_cache;
mod views;

use std::sync::Arc;
use std::time::Duration;

use account_data::AccountData;
use acknowledgements::Acknowledgements;
use alerts::Alerts;
pub(crate) use alerts::{Alert, AlertKind, Replay, Subscription, TopicView};
use authentication::Authenticator;
use coding::Coder;
use database::Database;
use delivery::Deliveries;
use devices::Devices;
pub(crate) use devices::{DeviceView, parse_device_name};
pub(crate) use early_previews::PreviewedRows;
pub(crate) use entries::refine_timestamp_ms;
pub(crate) use error::{Error, Result};
pub(crate) use event_stream::{EventStream, StreamCursor};
pub(crate) use export::export_messages;
use feed::Feed;
pub(crate) use feed::{FeedPosition, Notice, Updates};
use files::Files;
pub(crate) use files::{FileStatusView, FileView};
use forms::Forms;
use hints::Hints;
use history::History;
pub(crate) use history::PageQuery;
use known_users::KnownUsers;
use membership::RoomChanges;
pub(crate) use omitted_positions::OmittedPositions;
use previews::Previews;
use profiles::Profiles;
use recent_messages::RecentMessages;
use room_history::RoomHistory;
pub(crate) use room_history::{HistoryPage, HistoryRequest};
use rooms::Rooms;
use search::Search;
pub(crate) use search::{SearchRequest, parse_terms};
pub(crate) use selection::Selection;
use sending::Sender;
pub(crate) use sending::{Content, KeyMode, SendRequest};
pub(crate) use session::Session;
use status::ServerStatus;
use unread::Unread;
pub(crate) use unread::{ReadMark, UnreadCount};
use user_lists::UserLists;
pub(crate) use user_lists::{ListedUserView, UserListState, UserListView};
use view_cache::ViewCache;
pub(crate) use views::*;

use crate::ServerContext;
use crate::accounts::hash_token;
use crate::mutex::lock_mutex;

const SAVE_INTERVAL: Duration = Duration::from_secs(600);

pub(crate) struct Service {
    pub context: ServerContext,
    database: Arc<Database>,
    pub rooms: Arc<Rooms>,
    pub authenticator: Arc<Authenticator>,
    pub devices: Arc<Devices>,
    pub profiles: Profiles,
    pub history: Arc<History>,
    pub room_history: Arc<RoomHistory>,
    pub search: Search,
    pub previews: Previews,
    pub feed: Arc<Feed>,
    pub status: Arc<ServerStatus>,
    pub room_changes: Arc<RoomChanges>,
    pub unread: Arc<Unread>,
    pub hints: Hints,
    pub sender: Arc<Sender>,
    pub forms: Arc<Forms>,
    pub files: Files,
    pub deliveries: Deliveries,
    pub acknowledgements: Arc<Acknowledgements>,
    pub alerts: Arc<Alerts>,
    pub account_data: AccountData,
    pub user_lists: Arc<UserLists>,
    pub known_users: Arc<KnownUsers>,
}

impl Service {
    /// Returns the service, and the future that keeps it up to date until shutdown.
    pub async fn start(context: ServerContext) -> anyhow::Result<(Arc<Self>, impl Future<Output = ()>)> {
        let events = context.node.subscribe_events();
        let service_tokens =
            context.config.client.load_service_tokens()?.iter().map(|token| hash_token(token)).collect();
        let database = Arc::new(Database::new(context.node.clone(), context.readers.clone()));
        let rooms = Arc::new(Rooms::new(context.clone(), database.clone()));
        let devices = Arc::new(Devices::new(context.node.clone(), database.clone()));
        let authenticator =
            Arc::new(Authenticator::new(database.clone(), rooms.clone(), devices.clone(), service_tokens));
        let coder = Arc::new(Coder::new(context.codec.clone()));
        let history = Arc::new(History::new(context.clone(), database.clone(), rooms.clone(), coder.clone()));
        let user_lists = Arc::new(UserLists::new(context.clone(), database.clone()));
        let known_users =
            Arc::new(KnownUsers::new(context.clone(), database.clone(), rooms.clone(), user_lists.clone()));
        let recent_messages = Arc::new(RecentMessages::new(context.server_id));
        let read_start = database
            .read(|connection| Ok((history::get_end_cursor(connection)?, backlog::find_stored_backlog(connection)?)));
        let (end, backlog) = read_start.await?;
        let feed = Arc::new(Feed::new(
            context.clone(),
            database.clone(),
            authenticator.clone(),
            history.clone(),
            recent_messages.clone(),
            end,
            backlog,
        ));
        let status = Arc::new(ServerStatus::new(context.clone(), database.clone(), rooms.clone(), feed.clone()));
        let sender =
            Arc::new(Sender::new(context.clone(), database.clone(), rooms.clone(), feed.clone(), coder.clone()));
        let forms = Arc::new(Forms::new(
            context.clone(),
            database.clone(),
            rooms.clone(),
            authenticator.clone(),
            status.clone(),
            sender.clone(),
            coder,
        ));
        let service = Arc::new(Self {
            room_changes: Arc::new(RoomChanges::new(
                context.clone(),
                database.clone(),
                rooms.clone(),
                authenticator.clone(),
                feed.clone(),
                known_users.clone(),
            )),
            room_history: Arc::new(RoomHistory::new(
                context.node.clone(),
                database.clone(),
                rooms.clone(),
                history.clone(),
            )),
            search: Search::new(rooms.clone(), history.clone(), feed.clone()),
            previews: Previews::new(context.clone(), history.clone()),
            unread: Arc::new(Unread::new(
                context.server_id,
                database.clone(),
                rooms.clone(),
                history.clone(),
                feed.clone(),
                recent_messages,
            )),
            hints: Hints::new(context.clone(), rooms.clone(), feed.clone()),
            deliveries: Deliveries::new(context.clone(), database.clone(), rooms.clone(), history.clone()),
            acknowledgements: Arc::new(Acknowledgements::new(
                context.clone(),
                database.clone(),
                rooms.clone(),
                history.clone(),
            )),
            alerts: Arc::new(Alerts::new(
                context.clone(),
                database.clone(),
                rooms.clone(),
                authenticator.clone(),
                history.clone(),
                feed.clone(),
                forms.clone(),
            )),
            files: Files::new(context.node.clone(), authenticator.clone(), history.clone()),
            account_data: AccountData::new(database.clone(), feed.clone()),
            profiles: Profiles::new(context.server_id, database.clone()),
            status,
            sender,
            forms,
            user_lists,
            known_users,
            devices,
            context,
            database,
            rooms,
            authenticator,
            history,
            feed,
        });
        Ok((service.clone(), async move {
            let indexer = service.context.shutdown.run_until_cancelled(indexer::maintain_index(&service));
            tokio::join!(
                follower::follow_node(service.clone(), events),
                Box::pin(service.alerts.run_until_shutdown()),
                service.save_periodically(),
                indexer,
                service.context.shutdown.run_until_cancelled(backlog::decode_backlogs(&service)),
                service.context.shutdown.run_until_cancelled(Box::pin(service.forms.store_texts())),
                service.user_lists.run_until_shutdown()
            );
        }))
    }

    /// Stores what changes too often to write each change, at an interval and at shutdown.
    async fn save_periodically(&self) {
        let interval = self.context.node.get_clock().convert_to_real(SAVE_INTERVAL);
        while !self.context.shutdown.is_cancelled() {
            self.context.shutdown.run_until_cancelled(tokio::time::sleep(interval)).await;
            // The values stay in memory after a failure, which the status reports.
            self.devices.save_uses().await.ok();
            crate::service::camps::save_heard_times(&self.context).await.ok();
        }
    }
}
