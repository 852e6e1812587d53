// The objects of the HTTP API and of the store, for type checking. This file is not served.

type StringKey = keyof typeof import("./strings/en.json");
type MessageCache = import("./model/message_cache.js").MessageCache;

interface PixelRange {
  start: number;
  end: number;
}

interface UserAddress {
  user: string;
  server: string;
  display_name?: string;
}

interface Camp {
  server: string;
  state: "unreachable" | "no_answer" | "behind" | "waiting" | "up_to_date";
  last_heard_at_ms: number | null;
  answered_at_ms: number | null;
  behind_s: number | null;
  missing_count: number | null;
  catching_up: boolean | null;
}

interface Device {
  device: string;
  name: string | null;
  created_at_ms: number | null;
  last_used_at_ms: number | null;
  current: boolean;
}

interface AlertTopic {
  topic: string;
  url: string;
  app_link: string;
  qr_code: string[];
  language: string;
  connected: boolean;
}

interface UserList {
  users: UserAddress[];
  state: "complete" | "truncated" | "fetching" | "outdated";
}

interface Room {
  room: string;
  path_id: string;
  name: string;
  access: "open" | "invite_only" | "direct";
  urgent: boolean;
  membership: "invited" | "joined" | "left" | "removed";
  peer_membership?: Exclude<Member["membership"], "invited">;
  restricted: boolean;
  signed: boolean;
  hides_earlier_messages: boolean;
  seeded: boolean;
  administrator: boolean;
  may_post: boolean;
  server_count: number;
  reachable_server_count: number;
  rarely_heard_server_count: number;
  unknown_invitees?: UserAddress[];
  unread_count: number;
  unread_urgent_count: number;
}

interface Member extends UserAddress {
  membership: Room["membership"] | "unknown" | "disabled";
  administrator: boolean;
  poster: boolean;
  unverified?: boolean;
}

interface RoomDetails extends Room {
  servers: string[];
  members: Member[];
}

interface MessageFile {
  photo: boolean;
  name: string;
  bytes: number;
}

interface FileStatus {
  state: "stored" | "remote" | "fetching" | "paused" | "unreachable" | "missing";
  received_bytes: number;
  expected_wait_s: number | null;
}

/** What the page knows of the file of one rendered message. */
interface FileEntry {
  message: Message;
  status?: FileStatus;
  /** That of a loaded photo. */
  url?: string;
  /** Why the last refresh failed. */
  error?: string;
  dueAtMs: number;
  isLoading: boolean;
  /** Counts the user's starts and stops of the transfer. */
  changeCount: number;
}

interface Message {
  message_id: string;
  room: string;
  origin: string;
  user: string;
  display_name?: string;
  body: string;
  priority: "normal" | "urgent";
  sent_at_ms: number;
  shown_at_ms: number | null;
  order: string;
  recovered: boolean;
  history: boolean;
  undecodable: boolean;
  previewed: boolean;
  forwarded?: boolean;
  unread?: boolean;
  file?: MessageFile;
  reply_to?: string;
  corrects?: string;
  corrections?: { message_id: string; body: string }[];
  withdrawn: boolean;
  withdrawal?: Withdrawal;
  acknowledgements?: { server_count: number; local_users: string[] };
}

interface Withdrawal {
  origin: string;
  user: string;
  withdraws: string;
  correction_ids: string[];
}

interface AcknowledgementReport {
  acknowledged: (UserAddress & { sent_at_ms: number })[];
  missing: string[] | null;
  origin_has_recipients: boolean;
  updated_at_ms: number | null;
  in_progress: boolean;
}

interface Gap {
  origin: string;
  first_message_id: string;
  message_count: number;
  shown_at_ms: number;
  order: string;
}

interface MessagePage {
  messages: Message[];
  previews: Message[];
  withdrawals: Withdrawal[];
  acknowledgements: { acknowledges: string }[];
  gaps: Gap[];
  disk_losses: Gap[];
  next: string;
  previous: string;
  later?: string;
  has_more: boolean;
  has_earlier: boolean;
  fetching_earlier: boolean;
}

interface ServerStatus {
  radio: { has_radio: boolean; pause_s: number; quiet_names: string[] };
  connected: boolean;
  catching_up: boolean;
  missing_count: number;
  catch_up_remaining_s: number | null;
  rarely_heard_servers: string[];
  up_to_date_at_ms: number | null;
  all_up_to_date_at_ms: number | null;
  behind_s: number | null;
  server_count: number;
  unreachable_servers: string[];
  shedding: boolean;
  storage_error: string | null;
  private_rooms_closed: boolean;
  urgent_only_rooms: string[];
}

interface Delivery {
  confirmed: string[];
  missing: string[];
  unanswered: string[];
  in_progress: boolean;
  updated_at_ms: number | null;
}

/** A contiguous part of a room's history. */
interface Timeline {
  roomId: string;
  /** Distinguishes the names of its actions from those of earlier timelines. */
  id: number;
  /** Its entries include new arrivals that sort outside `start..end`. */
  cache: MessageCache;
  /** Loads the first page, or the messages that have arrived since. */
  refresh: ReturnType<typeof import("./model/refresh.js").createRefresher>;
  /** The order of the first loaded entry, and the cursor before it. Unset at the start of the history. */
  start?: { order: string; cursor: string };
  /** Likewise for the last loaded entry. Unset at the end of the history. */
  end?: { order: string; cursor: string };
  /** The cursor of the last arrival. Unset until the first page is loaded. */
  next?: string;
  /** The message at which the timeline opens. Unset for its end. */
  anchorId?: string;
  /** The message above which the divider "New" is drawn. */
  firstUnreadId?: string;
  hasEarlier: boolean;
  isFetchingEarlier: boolean;
}

interface Draft {
  body: string;
  isUrgent: boolean;
  /** The ID of the message that the draft answers. */
  replyTo?: string;
  /** The first send of this text, which the server may have saved. */
  attempt?: {
    body: string;
    priority: Message["priority"];
    replyTo?: string;
    idempotencyKey: string;
    /** Whether a later send with this key had another priority. */
    hasPriorityChanged?: boolean;
    /** The tag of the first session in which a send with this key got no answer. */
    unansweredIn?: string;
  };
}

/** A text by language. */
type Label = Record<string, string>;

interface FormChoice {
  name: string;
  label: Label;
}

interface FormField extends FormChoice {
  type: "count" | "choice" | "text" | "position";
  required: boolean;
  choices: FormChoice[];
}

interface FormDefinition {
  name: string;
  title: Label;
  period_hours: number | null;
  utc_offset: string | null;
  collectors: string[];
  exempt_camps: string[];
  fields: FormField[];
  states: FormChoice[];
}

interface Form extends FormDefinition {
  room: string;
  version: number;
  columns: FormField[];
  closed: boolean;
  collector: boolean;
  current_period: string | null;
  answered: boolean;
  reminded_periods: string[];
}

interface FormAnswer {
  message_id: string;
  camp: string;
  user: string;
  sent_at_ms: number;
  values: Record<string, number | string | number[]>;
  forwarded?: boolean;
}

interface FormTotal {
  known_count: number;
  sum: number | null;
  choices?: Record<string, number>;
}

interface FormTotals {
  period: string;
  answered_count: number;
  missing_count: number;
  totals: Record<string, FormTotal>;
}

interface FormPeriod {
  period: string;
  previous: string | null;
  next: string | null;
  answers: FormAnswer[];
  summary: FormTotals | null;
  missing: { camp: string; reachable: boolean }[] | null;
  reminded_at_ms: number | null;
  catching_up: boolean;
}

interface FormRecord extends FormAnswer {
  record: string;
  state: string | null;
  withdrawn: boolean;
  changes: {
    state: string;
    note: string;
    for_earlier_values: boolean;
    camp: string;
    user: string;
    sent_at_ms: number;
  }[];
}

interface FormRecords {
  records: FormRecord[];
  count: number;
  state_counts: Record<string, number>;
  unreachable_camps: string[];
  catching_up: boolean;
}
