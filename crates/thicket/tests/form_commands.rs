//! `thicket form` against a server in this process.

use std::process::Command;

use thicket_server::Server;
use thicket_server::accounts::Accounts;
use thicket_server::config::ServerConfig;
use thicket_server::provision::provision_federation;

const FEDERATION: &str = "rooms = [{ name = 'ops', administrators = ['amina@hq'] }]
                          camps = [{ name = 'hq', listen = '127.0.0.1:0' }, { name = 'north' }]";

#[test]
fn form_is_posted_answered_totalled_and_exported() {
    let directory = tempfile::tempdir().unwrap();
    let get_path = |name| directory.path().join(name);
    std::fs::write(get_path("federation.toml"), FEDERATION).unwrap();
    provision_federation(&get_path("federation.toml"), directory.path(), &get_path("coalition.key")).unwrap();
    let config = ServerConfig::load(&get_path("camps/hq/thicket.toml")).unwrap();
    let mut accounts = Accounts::open(&config).unwrap();
    accounts.add_user("amina", None, &["ops".to_owned()]).unwrap();
    let (token, runtime) = (accounts.create_token("amina").unwrap().token, tokio::runtime::Runtime::new().unwrap());
    let server = runtime.block_on(Server::start(config)).unwrap();
    // Returns standard output if the command succeeds, and standard error otherwise.
    let run_command = |arguments: &str| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_thicket"));
        command.arg("form").args(arguments.split(' ')).current_dir(directory.path()).env("THICKET_TOKEN", &token);
        let output = command.env("THICKET_URL", format!("http://{}", server.get_client_address())).output().unwrap();
        let decode_text = |bytes: &[u8]| String::from_utf8_lossy(bytes).trim().to_owned();
        if output.status.success() { Ok(decode_text(&output.stdout)) } else { Err(decode_text(&output.stderr)) }
    };

    let text = run_command("template daily-count").unwrap();
    std::fs::write(get_path("count.toml"), format!("\u{feff}{}", text.replace('\n', "\r\n"))).unwrap();
    std::fs::write(get_path("bad.toml"), text.replace("period_hours = 24", "period_hours = 7")).unwrap();
    assert!(run_command("check count.toml").unwrap().contains("\"utc_offset\": \"+00:00\""));
    assert!(run_command("check bad.toml").unwrap_err().contains("period_hours is 7"));
    assert!(run_command("post ops count.toml --utc-offset -05:00").unwrap().contains("collectors: amina@hq"));
    assert!(
        run_command("answer ops daily-count people=1.200").unwrap_err().contains("write 1200 if it groups thousands")
    );
    let period = run_command("answer ops daily-count people=1200 deaths=0").unwrap();
    let report = run_command(&format!("show ops daily-count --period {period}")).unwrap();
    let expected = format!("{period}: 1 of 2 camps\n  people: 1200\n  arrivals: unknown\n  deaths: 0\n");
    assert!(report.starts_with(&expected) && report.contains("missing: north (cannot be reached)"), "{report}");
    assert!(
        run_command("totals ops daily-count").unwrap().starts_with(&format!("{period}: 1 of 2 camps; people 1200;"))
    );
    assert!(run_command("export ops daily-count").unwrap().contains(r#""hq","answered","1200","","0","#));
    assert_eq!(run_command(&format!("remind ops daily-count --period {period}")).unwrap(), "Camps reminded: 1");
    run_command(&format!("withdraw ops daily-count --period {period}")).unwrap();
    run_command("close ops daily-count").unwrap();

    run_command("post ops --template ics-213").unwrap();
    let record = run_command("answer ops ics-213 to=Kofi from=Amina subject=Fuel message=a=\u{1b}[2J").unwrap();
    let read_reference = || run_command("show ops ics-213").unwrap().split(' ').next().unwrap().to_owned();
    let first_reference = read_reference();
    run_command(&format!(
        "answer ops ics-213 to=Kofi from=Amina subject=Gas message=a=\u{1b}[2J --record {first_reference}"
    ))
    .unwrap();
    let error = run_command(&format!("state ops ics-213 {first_reference} replied")).unwrap_err();
    assert!(error.contains("present values"), "{error}");
    let reference = read_reference();
    assert!(reference.starts_with(&format!("{record}@")), "{reference}");
    run_command(&format!("state ops ics-213 {reference} replied --note Tomorrow")).unwrap();
    let report = run_command("show ops ics-213 --state replied").unwrap();
    assert!(report.starts_with(&format!("{reference} amina@hq replied")) && !report.contains('\u{1b}'), "{report}");
    assert!(report.contains("> replied by amina@hq Tomorrow\n1 of 1 records"), "{report}");
    assert!(run_command("list").unwrap().starts_with("ops daily-count: closed"));
}
