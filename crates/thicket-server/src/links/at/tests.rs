use tokio::io::{DuplexStream, duplex};

use super::*;

/// Returns a port from which `output` can be read, and the modem's end.
async fn open_port(output: &[u8]) -> (AtPort<DuplexStream>, DuplexStream) {
    let (host, mut modem) = duplex(4096);
    modem.write_all(output).await.unwrap();
    (AtPort::new(host, &["RING"]), modem)
}

#[tokio::test]
async fn response_excludes_echo_and_unsolicited_lines() {
    let (mut port, _modem) = open_port(b"ATI\r\r\nRING\r\n\r\nOKI 1\r\n\r\nOK\r\n\r\nNO CARRIER\r\n").await;
    assert_eq!(port.run_command("ATI", IO_TIMEOUT).await.unwrap(), ["OKI 1"]);
    assert_eq!(port.read_unsolicited_line().await.unwrap(), "RING");
    assert_eq!(port.read_unsolicited_line().await.unwrap(), "NO CARRIER");
}

#[tokio::test]
async fn data_starts_after_line_feed_of_result() {
    let (mut port, _modem) = open_port(b"\r\nCONNECT 2400\r\n\n\r").await;
    assert_eq!(port.read_response("ATA", IO_TIMEOUT).await.unwrap().result, "CONNECT 2400");
    let mut buffer = [0; 8];
    let byte_count = port.read_data(&mut buffer).await.unwrap();
    assert_eq!(&buffer[..byte_count], b"\n\r");
}

#[tokio::test]
async fn errors_name_command_and_cause() {
    let overlong_line = [b'x'; MAX_LINE_BYTES];
    for (output, limit, expected) in [
        (&b"\r\nERROR\r\n"[..], IO_TIMEOUT, "answered ATX with \"ERROR\""),
        (b"", Duration::ZERO, "not answered ATX"),
        (&overlong_line, IO_TIMEOUT, "exceeds 1024 bytes"),
    ] {
        let (mut port, _modem) = open_port(output).await;
        let error = port.run_command("ATX", limit).await.unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
}

#[tokio::test]
async fn initialization_discards_earlier_output_and_numeric_results() {
    let (mut port, modem) = open_port(b"\r\nOK\r\n\r\nERROR\r\n\xff0\r").await;
    let run_modem = async {
        let mut modem = BufReader::new(modem);
        for (expected, response) in
            [("AT\r", ""), ("ATQ0\r", "0\r"), ("ATV1\r", "\r\nOK\r\n"), ("ATE0\r", "\r\nOK\r\n")]
        {
            let mut command = Vec::new();
            modem.read_until(b'\r', &mut command).await.unwrap();
            assert_eq!(command, expected.as_bytes());
            modem.write_all(response.as_bytes()).await.unwrap();
        }
        modem
    };
    let (result, mut modem) = tokio::join!(port.initialize(), run_modem);
    result.unwrap();
    modem.write_all(b"\r\n7\r\n\r\nOK\r\n").await.unwrap();
    assert_eq!(port.run_command("ATS0?", IO_TIMEOUT).await.unwrap(), ["7"]);
}
