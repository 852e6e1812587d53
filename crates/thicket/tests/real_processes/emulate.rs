use std::net::UdpSocket;
use std::time::Duration;

use nix::sys::signal::Signal;

use crate::support::Program;

#[test]
fn connects_client_to_server_and_obeys_link_commands() {
    let directory = tempfile::tempdir().unwrap();
    let [client, server] = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
    let receive_datagram = |socket: &UdpSocket| {
        let mut buffer = [0; 512];
        socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        let (length, source) = socket.recv_from(&mut buffer).unwrap();
        (buffer[..length].to_vec(), source)
    };
    let arguments = format!("emulate --endpoint b={} --set latency_ms=10 --socket links", server.local_addr().unwrap());
    let mut emulator = Program::spawn(directory.path(), &arguments);
    emulator.wait_while_running(|emulator| emulator.read_output().contains("Running"));
    let server_proxy = emulator.read_output().lines().nth(1).unwrap().rsplit(' ').next().unwrap().to_owned();
    let run_link_command = |command: &str| Program::spawn(directory.path(), &format!("link --socket links {command}"));

    client.send_to(b"request", &server_proxy).unwrap();
    let (request, client_proxy) = receive_datagram(&server);
    assert_eq!(request, b"request");

    assert!(run_link_command("cut a-b --from a").expect_success().contains("cut from a"));
    client.send_to(b"lost", &server_proxy).unwrap();
    server.send_to(b"response", client_proxy).unwrap();
    assert_eq!(receive_datagram(&client).0, b"response");

    run_link_command("heal").expect_success();
    run_link_command("set a-b mtu_bytes=400 bps=100000").expect_success();
    run_link_command("cut a-c").expect_error("target is \"a-c\"");
    client.send_to(&[7; 400], &server_proxy).unwrap();
    assert_eq!(receive_datagram(&server).0, [7; 400]);

    emulator.send_signal(Signal::SIGTERM);
    assert!(emulator.expect_success().contains("emulator lag"));
    assert!(!directory.path().join("links").exists());
}
