//! The import of a staff list, and the replacement of all passwords.

use anyhow::{Result, bail};
use serde_json::json;
use thicket_server::accounts::{Accounts, ImportSummary};

use crate::client::*;
use crate::support::*;

const FEDERATION: &str = "rooms = [{ name = 'operations' }, { name = 'medical' }]
    camps = [{ name = 'hq', address = '127.0.0.1:1' }, { name = 'east', address = '127.0.0.1:2' }]
    links = [{ a = 'hq', b = 'east', bps = 1200, latency_ms = 1000 }]";

fn open_stopped_accounts(deployment: &Deployment) -> Accounts {
    Accounts::open(&deployment.load_config("hq")).unwrap()
}

/// Returns the summary, and each new user with the password.
fn import_text(deployment: &Deployment, text: &str) -> Result<(ImportSummary, Vec<(String, String)>)> {
    let (path, mut passwords) = (deployment.get_path("staff.csv"), Vec::new());
    std::fs::write(&path, text)?;
    let summary = open_stopped_accounts(deployment).import_staff(&path, |batch| {
        passwords.extend(batch.iter().map(|issued| (issued.user.clone(), issued.password.clone())));
        Ok(())
    })?;
    Ok((summary, passwords))
}

fn describe_users(deployment: &Deployment) -> Vec<String> {
    let users = open_stopped_accounts(deployment).list_users().unwrap().into_iter();
    users
        .map(|user| format!("{}|{}|{}", user.name, user.display_name.unwrap_or_default(), user.rooms.join(",")))
        .collect()
}

#[test]
fn spreadsheet_dialects_give_the_same_accounts() {
    for text in [
        "user,name,rooms\n007,\"Ré, Jean\",\"operations, medical\"\nأمينة,,medical",
        "\u{feff}Staff;;\r\n\r\nUser name;Full name;Room 1;Room 2;Camp;Phone\r\n007;Ré, Jean;operations;medical;HQ;1\r\n;;;\r\nأمينة;;medical;;hq\r\nkofi;;;;east\r\n",
        "Rooms\tDisplay name\tUser\n\"operations\nmedical\"\t Ré,\u{a0}Jean \t007\nmedical;\t\tأمينة",
    ] {
        let deployment = Deployment::new(FEDERATION);
        import_text(&deployment, text).unwrap();
        assert_eq!(describe_users(&deployment), ["007|Ré, Jean|operations,medical", "أمينة||medical"], "{text}");
    }
}

#[test]
fn invalid_rows_are_all_reported_and_nothing_is_imported() {
    let deployment = Deployment::new(FEDERATION);
    let text = "user,rooms,camp\namina,operations,hq\nAmina,,hq\njean ré,,hq\nkofi,logistics,hq\nli,,west\n,medical,hq\nyusuf,,hq,medical";
    let expected = [
        "invalid rows: 6",
        "line 3: user \"amina\" is, or looks like, the user \"amina\" of line 2",
        "line 4: user is \"jean ré\"",
        "line 5: cannot find the room",
        "line 6: camp is \"west\"",
        "line 7: user is empty",
        "line 8: \"medical\" is in column 4",
    ];
    assert_contains(import_text(&deployment, text).unwrap_err(), &expected);
    assert_contains(import_text(&deployment, "name\nAmina").unwrap_err(), &["header with the column \"user\""]);
    std::fs::write(deployment.get_path("staff.csv"), "user\namina").unwrap();
    assert!(
        open_stopped_accounts(&deployment)
            .import_staff(&deployment.get_path("staff.csv"), |_| bail!("closed output"))
            .is_err()
    );
    assert_eq!(describe_users(&deployment), [""; 0]);
}

#[tokio::test]
async fn printed_passwords_work_until_all_are_reset_and_a_second_import_keeps_them() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let server = deployment.start_server("hq").await;
    let try_login = async |(user, password): &(String, String)| {
        Client::new(&server, "").send_request("POST /v1/login", json!({"user": user, "password": password})).await.0
    };
    let (_, mut passwords) = import_text(&deployment, "user\namina").unwrap();
    let (summary, added) = import_text(&deployment, "user,name,rooms,phone\namina,Amina D,operations\njean").unwrap();
    let ignored_columns = vec!["phone".to_owned()];
    assert_eq!(summary, ImportSummary { added_count: 1, existing_count: 1, other_camp_count: 0, ignored_columns });
    assert_eq!(describe_users(&deployment), ["amina|Amina D|operations", "jean||"]);
    passwords.extend(added);
    assert_eq!([try_login(&passwords[0]).await, try_login(&passwords[1]).await], [200, 200]);

    let result = open_accounts(&server).reset_all_passwords(|batch| {
        passwords.extend(batch.iter().map(|issued| (issued.user.clone(), issued.password.clone())));
        Ok(())
    });
    assert_eq!(result.unwrap(), 2);
    assert_eq!([try_login(&passwords[0]).await, try_login(&passwords[2]).await], [403, 200]);
}
