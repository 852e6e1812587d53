//! The database of every released schema version must stay readable, its coded text included.
//!
//! `THICKET_WRITE_FIXTURE=1 cargo test -p thicket-server fixture` writes the fixture of the current version: run it
//! for a release, and raise `LAST_RELEASED_VERSION`. Never rewrite the fixture of a released version; add a migration instead.

use std::fs;
use std::path::Path;

use thicket_server::Server;
use thicket_store::{DATABASE_FILE_NAME, FIRST_SCHEMA_VERSION, SCHEMA_VERSION, create_backup};

use crate::support::*;

const LAST_RELEASED_VERSION: u32 = 2;
const TEXTS: [&str; 3] = ["Convoy 7 arrives at 14:35 with 40 tents", "Besoin d'eau à l'école", "نحتاج إلى طبيب 🚑"];

async fn write_fixture(directory: &Path) {
    let deployment = Deployment::new(SINGLE_CAMP);
    let founding_roster = deployment.read_file("roster.toml");
    deployment.provision_text(&SINGLE_CAMP.replace("'hq' }", "'hq' }, { name = 'east', retired = true }")).unwrap();
    for text in TEXTS {
        let server = deployment.start_server("hq").await;
        request_operator(&server, "localhost", "POST /roster", &deployment.read_file("roster-updates.txt")).await;
        send_text(&server, text).await.unwrap();
        server.stop().await.unwrap();
    }
    fs::remove_dir_all(directory).ok();
    fs::create_dir_all(directory).unwrap();
    fs::write(directory.join("roster.toml"), founding_roster).unwrap();
    create_backup(&deployment.load_config("hq").data_directory, &directory.join(DATABASE_FILE_NAME)).unwrap();
}

/// Returns the name of every table, column, index and trigger.
fn list_schema_names(server: &Server) -> Vec<(String, Option<String>)> {
    let sql = "SELECT object.name, field.name FROM sqlite_schema AS object
               LEFT JOIN pragma_table_info(object.name) AS field ORDER BY 1, 2";
    let readers = &server.get_context().readers;
    readers.read(|connection| connection.prepare(sql)?.query_map([], |row| row.try_into())?.collect()).unwrap()
}

#[tokio::test]
async fn server_continues_from_fixture_of_every_schema_version() {
    let get_directory =
        |version| Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/fixtures/schema-{version}"));
    if std::env::var_os("THICKET_WRITE_FIXTURE").is_some() {
        write_fixture(&get_directory(SCHEMA_VERSION)).await;
    }
    let new_deployment = Deployment::new(SINGLE_CAMP);
    let expected_schema = list_schema_names(&new_deployment.start_server("hq").await);
    for directory in (FIRST_SCHEMA_VERSION..=LAST_RELEASED_VERSION).map(get_directory) {
        let deployment = Deployment::new(SINGLE_CAMP);
        let config = deployment.load_config("hq");
        fs::copy(directory.join("roster.toml"), &config.roster_file).unwrap();
        fs::create_dir(&config.data_directory).unwrap();
        fs::copy(directory.join(DATABASE_FILE_NAME), config.data_directory.join(DATABASE_FILE_NAME)).unwrap();

        let server = Server::start(config).await.unwrap();
        let report = get_report(&server).await;
        assert_eq!(report.node.storage_error, None, "the stored state changed format; see {}", file!());
        assert!(list_schema_names(&server) == expected_schema, "the schema changed; see {}", file!());
        assert_eq!(read_texts(&server), TEXTS, "the built-in text model changed; see {}", file!());
        assert_eq!(report.retired_servers, ["east"]);
        send_text(&server, "new").await.unwrap();
        wait_for_texts(&server, &[&TEXTS[..], &["new"]].concat()).await;
    }
}
