//! Paths, queries, headers, tokens and bodies of the native and Matrix APIs.
#![no_main]

use std::sync::Mutex;

use thicket_fuzz::ApiTarget;

/// A new server undoes the effects of earlier requests, such as leaving a room.
const REQUESTS_PER_SERVER: usize = 5000;

/// The server and the number of requests so far.
static STATE: Mutex<(Option<ApiTarget>, usize)> = Mutex::new((None, 0));

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (target, request_count) = &mut *STATE.lock().unwrap();
    target.get_or_insert_with(ApiTarget::start).send_request(input);
    *request_count += 1;
    target.take_if(|_| request_count.is_multiple_of(REQUESTS_PER_SERVER));
});
