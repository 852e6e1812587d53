// The objects of the HTTP API, for type checking. This file is not served.

interface UserAddress {
  user: string;
  server: string;
}

interface Room {
  room: string;
  name: string;
  access: "open" | "invite_only" | "direct";
  urgent: boolean;
  membership: "invited" | "joined" | "left";
  server_count: number;
  unread_count: number;
  unread_urgent_count: number;
}

interface Message {
  message_id: string;
  room: string;
  origin: string;
  user: string;
  body: string;
  priority: "normal" | "urgent";
  sent_at_ms: number;
  shown_at_ms: number | null;
  recovered: boolean;
  history: boolean;
  undecodable: boolean;
  forwarded?: boolean;
}

interface Gap {
  origin: string;
  first_message_id: string;
  message_count: number;
  shown_at_ms: number;
}

interface MessagePage {
  messages: Message[];
  gaps: Gap[];
  next: string;
  previous: string;
  has_more: boolean;
}
