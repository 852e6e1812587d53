//! `thicket tail` and `thicket send` against a scripted server, which answers like a proxy while the real one restarts.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::process::Command;

use serde_json::{Value, json};

/// Returns the URL of a server that answers its requests with `responses` in turn.
fn start_scripted_server(responses: Vec<(u16, String)>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for ((status, body), mut stream) in responses.into_iter().zip(listener.incoming().map(Result::unwrap)) {
            let mut reader = BufReader::new(&stream);
            let headers = (&mut reader).lines().map(Result::unwrap).take_while(|line| !line.is_empty());
            let length =
                headers.filter_map(|line| line.to_lowercase().strip_prefix("content-length: ")?.parse().ok()).last();
            reader.read_exact(&mut vec![0; length.unwrap_or(0)]).unwrap();
            write!(
                stream,
                "HTTP/1.1 {status} Status\r\nConnection: close\r\nContent-Length: {}\r\n\r\n{body}",
                body.len()
            )
            .unwrap();
        }
    });
    url
}

/// Returns `field` of each line that `thicket tail operations` prints, if its requests get `responses` in turn.
fn run_tail(responses: Vec<(u16, String)>, field: &str) -> Vec<Value> {
    let url = start_scripted_server(responses);
    let arguments = ["tail", "operations", "--json", "--lines", "2", "--token", "token", "--url", &url];
    let output = Command::new(env!("CARGO_BIN_EXE_thicket")).args(arguments).output().unwrap();
    output.stdout.lines().map(|line| line.unwrap().parse::<Value>().unwrap()[field].take()).collect()
}

#[test]
fn tail_reads_all_requested_lines_and_outlasts_a_bad_gateway() {
    let build_message = |body: &str| json!({"room": "operations", "message_id": body, "body": body, "shown_at_ms": 1});
    let build_page =
        |body| json!({"messages": [build_message(body)], "has_more": true, "previous": "1_1", "next": "2_1"});
    let responses = vec![
        (200, json!({"room": "operations"}).to_string()),
        (200, build_page("second").to_string()),
        (200, build_page("first").to_string()),
        (502, "Bad Gateway".to_owned()),
        (200, format!("id: 3_1\nevent: message\ndata: {}\n\n", build_message("third"))),
        (401, "{}".to_owned()),
    ];
    assert_eq!(run_tail(responses, "body"), ["first", "second", "third"]);
}

#[test]
fn tail_of_a_room_omits_the_gaps_of_servers_outside_it() {
    let build_gap =
        |origin: &str| json!({"origin": origin, "first_message_id": origin, "message_count": 1, "shown_at_ms": 1});
    let page = json!({"gaps": [build_gap("member")]}).to_string();
    let events = ["outsider", "member"].map(|origin| format!("id: 3_1\nevent: gap\ndata: {}\n\n", build_gap(origin)));
    let responses = vec![
        (200, json!({"room": "operations"}).to_string()),
        (200, json!({"messages": [], "has_more": false, "next": "2_1"}).to_string()),
        (200, events.concat()),
        (200, page.clone()),
        (200, page),
        (401, "{}".to_owned()),
    ];
    assert_eq!(run_tail(responses, "origin"), ["member"]);
}

#[test]
fn send_retries_only_while_the_server_is_recovering() {
    let run_send = |error: Value| {
        let url =
            start_scripted_server(vec![(503, error.to_string()), (201, json!({"message_id": "0-1-2"}).to_string())]);
        let arguments = ["send", "operations", "evacuate", "--idempotency-key", "1", "--token", "token", "--url", &url];
        Command::new(env!("CARGO_BIN_EXE_thicket")).args(arguments).output().unwrap()
    };
    assert_eq!(run_send(json!({"reason": "recovering"})).stdout, b"0-1-2\n");
    assert_eq!(run_send(json!({"message": "the disk is full"})).stderr, b"error: the disk is full (HTTP 503)\n");
}
