//! Two camps continue from the files that release 0.1.0 left: `tests/fixtures/release-0.1.0`, whose keys are for this test alone.
//!
//! `hq` had four starts, and sent its last three messages while `east` was down. Its last log has no header.

use std::fs;
use std::net::SocketAddr;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use thicket_server::Server;
use thicket_server::config::UdpConfig;
use thicket_store::DATABASE_FILE_NAME;

use crate::client::Client;
use crate::support::*;

const PRIVATE_ROOM: &str = "0-e49aab96";
const OPEN_TEXTS: [&str; 5] = ["first start", "reply from east", "third start", "unsent", "unsent, without a header"];
const PRIVATE_TEXTS: [&str; 3] = ["private, delivered", "private reply", "private, unsent"];

async fn start_upgraded_server(
    deployment: &Deployment,
    camp: &str,
    [bind, remote]: [SocketAddr; 2],
) -> (Server, Client) {
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/release-0.1.0").join(camp);
    let target = deployment.get_path(&format!("camps/{camp}"));
    fs::create_dir_all(target.join("data")).unwrap();
    for name in ["thicket.toml", "roster.toml", "server.key"] {
        fs::copy(source.join(name), target.join(name)).unwrap();
    }
    fs::set_permissions(target.join("server.key"), fs::Permissions::from_mode(0o600)).unwrap();
    fs::copy(source.join(DATABASE_FILE_NAME), target.join("data").join(DATABASE_FILE_NAME)).unwrap();
    let mut config = deployment.load_config(camp);
    config.links[0].udp = Some(UdpConfig::new(bind, remote));
    let server = Server::start(config).await.unwrap();
    let client = Client::new(&server, &fs::read_to_string(source.join("token")).unwrap());
    (server, client)
}

#[tokio::test]
async fn unsent_messages_and_private_rooms_of_first_release_survive_upgrade() {
    let (deployment, [hq_address, east_address]) = (Deployment::new_empty(), [(); 2].map(|()| allocate_udp_address()));
    let (hq, lena) = start_upgraded_server(&deployment, "hq", [hq_address, east_address]).await;
    lena.wait_for_bodies("ops", &OPEN_TEXTS).await;
    lena.wait_for_bodies(PRIVATE_ROOM, &PRIVATE_TEXTS).await;
    assert_eq!(get_report(&hq).await.node.unsent_count.map(|count| count >= 3), Some(true));

    let (_east, omar) = start_upgraded_server(&deployment, "east", [east_address, hq_address]).await;
    for (room, old_texts) in [("ops", &OPEN_TEXTS[..]), (PRIVATE_ROOM, &PRIVATE_TEXTS)] {
        omar.wait_for_bodies(room, old_texts).await;
        omar.send_text(room, "new from east").await;
        lena.wait_for_bodies(room, &[old_texts, &["new from east"]].concat()).await;
        lena.send_text(room, "new from hq").await;
        let page = omar.wait_for_bodies(room, &[old_texts, &["new from east", "new from hq"]].concat()).await;
        assert!(!page.to_string().contains(r#""recovered":true"#), "{page}");
    }
}
