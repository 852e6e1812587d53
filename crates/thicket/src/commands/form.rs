//! `thicket form`: defines forms, answers them, and prints their totals.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use clap::builder::PossibleValuesParser;
use serde_json::{Value, json};
use thicket_forms::{FormFile, MAX_FILE_BYTES, TEMPLATES};
use ureq::http::Method;

use super::api_client::{ApiArguments, format_field};
use super::form_lines;
use crate::output::{print_line, print_text};

#[derive(clap::Subcommand)]
pub enum Command {
    /// List the forms of your rooms
    List {
        #[command(flatten)]
        api: ApiArguments,
        /// Print the server's reply as JSON
        #[arg(long)]
        json: bool,
    },
    /// Print the file of a form that Thicket ships, to edit and post
    Template {
        #[arg(value_parser = list_template_names())]
        name: String,
    },
    /// Check a form's file without a server, and print its definition as JSON
    Check { file: PathBuf },
    /// Create a form in a room that you administer, or change or reopen the one with its name
    Post(PostArguments),
    /// Close a form to new answers
    Close(FormArguments),
    /// Save this camp's answer. It replaces the whole of any earlier one for that period or record
    Answer {
        #[command(flatten)]
        slot: SlotArguments,
        /// A field that is left out, empty or `?` is unknown
        #[arg(value_name = "FIELD=VALUE", required = true)]
        values: Vec<String>,
    },
    /// Withdraw this camp's answer for a period, or one of its records
    Withdraw(SlotArguments),
    /// Print the totals and the missing camps of a period, or the latest records
    Show {
        #[command(flatten)]
        form: FormArguments,
        /// A local date or time, such as 2027-01-10 [default: the current period]
        #[arg(long)]
        period: Option<String>,
        /// Print only the records in this state
        #[arg(long, conflicts_with = "period")]
        state: Option<String>,
        /// Print the server's reply as JSON
        #[arg(long)]
        json: bool,
    },
    /// Print the totals of the last periods, one a line
    Totals {
        #[command(flatten)]
        form: FormArguments,
        /// The number of periods
        #[arg(long, default_value_t = 90)]
        limit: u32,
        /// Print the server's reply as JSON
        #[arg(long)]
        json: bool,
    },
    /// Remind the camps that have not answered
    Remind {
        #[command(flatten)]
        form: FormArguments,
        /// A local date or time, such as 2027-01-10
        #[arg(long, default_value = CURRENT_PERIOD)]
        period: String,
    },
    /// Set the state of a record
    State {
        #[command(flatten)]
        form: FormArguments,
        /// As `show` has printed it. It is refused if the record has been corrected since
        record: String,
        state: String,
        /// Such as a reply, or the reason for a refusal
        #[arg(long, default_value = "")]
        note: String,
    },
    /// Print the current answers as CSV, with a column for each field
    Export {
        #[command(flatten)]
        form: FormArguments,
        /// The first period
        #[arg(long, value_name = "PERIOD")]
        since: Option<String>,
        /// The last period
        #[arg(long, value_name = "PERIOD")]
        until: Option<String>,
        /// Separate the cells by semicolons, for a spreadsheet whose decimal mark is the comma
        #[arg(long)]
        semicolons: bool,
    },
}

const CURRENT_PERIOD: &str = "current";

fn list_template_names() -> PossibleValuesParser {
    PossibleValuesParser::new(TEMPLATES.map(|(name, _)| name))
}

fn get_template(name: &str) -> &'static str {
    TEMPLATES.iter().find(|template| template.0 == name).expect("the argument's parser has checked the name").1
}

fn load_file(path: &Path) -> Result<FormFile> {
    let load = || {
        let mut bytes = Vec::new();
        File::open(path)?.take(MAX_FILE_BYTES as u64 + 1).read_to_end(&mut bytes)?;
        ensure!(bytes.len() <= MAX_FILE_BYTES, "the file exceeds the limit of {MAX_FILE_BYTES} bytes");
        Ok(FormFile::parse_toml(thicket_config::decode_text(&bytes)?)?)
    };
    load().with_context(|| format!("cannot read {}", path.display()))
}

#[derive(clap::Args)]
pub struct PostArguments {
    #[command(flatten)]
    api: ApiArguments,
    /// The room's name or identifier
    room: String,
    /// The form's TOML file
    #[arg(required_unless_present = "template")]
    file: Option<PathBuf>,
    /// Post a form that Thicket ships
    #[arg(long, conflicts_with = "file", value_parser = list_template_names())]
    template: Option<String>,
    /// Replaces the file's `collectors`; repeat it for each [default: the file's, or else you]
    #[arg(long = "collector", value_name = "USER@CAMP")]
    collectors: Vec<String>,
    /// Replaces the file's `exempt_camps`; repeat it for each
    #[arg(long = "exempt", value_name = "CAMP")]
    exempt_camps: Vec<String>,
    /// Replaces the file's `utc_offset`, such as -05:00
    #[arg(long, allow_hyphen_values = true)]
    utc_offset: Option<String>,
}

impl PostArguments {
    fn run(self) -> Result<()> {
        let mut file = match self.file {
            Some(path) => load_file(&path)?,
            None => FormFile::parse_toml(get_template(&self.template.unwrap_or_default()))?,
        };
        for (list, arguments) in [(&mut file.collectors, self.collectors), (&mut file.exempt_camps, self.exempt_camps)]
        {
            if !arguments.is_empty() {
                *list = arguments;
            }
        }
        file.utc_offset = self.utc_offset.or(file.utc_offset);
        let form = self.api.send_json(Method::POST, &["rooms", &self.room, "forms"], Some(json!(file)), None)?;
        print_text(form_lines::format_form(&form))
    }
}

#[derive(clap::Args)]
pub struct FormArguments {
    #[command(flatten)]
    api: ApiArguments,
    /// The room's name or identifier
    room: String,
    /// The form's name
    form: String,
}

impl FormArguments {
    fn build_path<'a>(&'a self, segments: &[&'a str]) -> Vec<&'a str> {
        [&["rooms", &self.room, "forms", &self.form], segments].concat()
    }

    fn fetch_json<'a>(&self, segments: &[&str], query: impl IntoIterator<Item = (&'a str, String)>) -> Result<Value> {
        self.api.fetch_json(&self.api.create_agent()?, &self.build_path(segments), query)
    }

    fn send_json(&self, method: Method, segments: &[&str], body: Option<Value>) -> Result<Value> {
        self.api.send_json(method, &self.build_path(segments), body, None)
    }
}

#[derive(clap::Args)]
pub struct SlotArguments {
    #[command(flatten)]
    form: FormArguments,
    /// A local date or time, such as 2027-01-10 [default: the current period]
    #[arg(long)]
    period: Option<String>,
    /// The ID of one of this camp's records [default: a new record]
    #[arg(long, conflicts_with = "period")]
    record: Option<String>,
    /// Makes it safe to repeat the command: the same key gives the same message
    #[arg(long, value_name = "KEY")]
    idempotency_key: Option<String>,
}

impl SlotArguments {
    /// Without `values`, withdraws the answer. Prints the period or the record.
    fn save_answer(&self, values: Option<BTreeMap<&str, &str>>) -> Result<()> {
        let method = if values.is_some() { Method::PUT } else { Method::DELETE };
        let (method, segments) = match (&self.period, &self.record) {
            (Some(period), _) => (method, vec!["periods", period]),
            (_, Some(record)) => (method, vec!["records", form_lines::parse_record_reference(record).0]),
            _ if !self.form.fetch_json(&[], [])?["period_hours"].is_null() => (method, vec!["periods", CURRENT_PERIOD]),
            _ if values.is_some() => (Method::POST, vec!["records"]),
            _ => bail!("--record is required for a form without periods"),
        };
        let (body, key) = (values.map(|values| json!({"values": values})), self.idempotency_key.as_deref());
        let reply = self.form.api.send_json(method, &self.form.build_path(&segments), body, key)?;
        Ok(print_line!("{}{}", format_field(&reply, "period"), format_field(&reply, "record"))?)
    }
}

fn parse_assignments(arguments: &[String]) -> Result<BTreeMap<&str, &str>> {
    let mut values = BTreeMap::new();
    for argument in arguments {
        let (field, value) =
            argument.split_once('=').with_context(|| format!("{argument:?} does not have the form FIELD=VALUE"))?;
        ensure!(values.insert(field, value).is_none(), "field {field:?} is given twice");
    }
    Ok(values)
}

fn print_reply(reply: &Value, is_json: bool, format_reply: impl FnOnce(&Value) -> String) -> Result<()> {
    print_text(if is_json { format!("{reply}\n") } else { format_reply(reply) })
}

impl Command {
    pub fn run(self) -> Result<()> {
        match self {
            Self::List { api, json } => {
                print_reply(&api.fetch_json(&api.create_agent()?, &["forms"], [])?, json, form_lines::format_forms)
            }
            Self::Template { name } => print_text(get_template(&name)),
            Self::Check { file } => {
                let checked =
                    load_file(&file)?.normalize().with_context(|| format!("{} is not a valid form", file.display()))?;
                Ok(print_line!("{:#}", json!(checked))?)
            }
            Self::Post(arguments) => arguments.run(),
            Self::Close(form) => form.send_json(Method::DELETE, &[], None).map(drop),
            Self::Answer { slot, values } => slot.save_answer(Some(parse_assignments(&values)?)),
            Self::Withdraw(slot) => slot.save_answer(None),
            Self::Show { form, period, state, json } => {
                let definition = form.fetch_json(&[], [])?;
                if period.is_some() || state.is_none() && !definition["period_hours"].is_null() {
                    let reply = form.fetch_json(&["periods", period.as_deref().unwrap_or(CURRENT_PERIOD)], [])?;
                    print_reply(&reply, json, |reply| form_lines::format_period(&definition, reply))
                } else {
                    let reply = form.fetch_json(&["records"], state.map(|state| ("state", state)))?;
                    print_reply(&reply, json, |reply| form_lines::format_records(&definition, reply))
                }
            }
            Self::Totals { form, limit, json } => {
                let (definition, reply) =
                    (form.fetch_json(&[], [])?, form.fetch_json(&["periods"], [("limit", limit.to_string())])?);
                print_reply(&reply, json, |reply| form_lines::format_series(&definition, reply))
            }
            Self::Remind { form, period } => {
                let reply = form.send_json(Method::POST, &["periods", &period, "reminders"], None)?;
                Ok(print_line!("Camps reminded: {}", reply["camp_count"])?)
            }
            Self::State { form, record, state, note } => {
                let (record, message_id) = form_lines::parse_record_reference(&record);
                let body = json!({"state": state, "note": note, "message_id": message_id});
                form.send_json(Method::POST, &["records", record, "states"], Some(body)).map(drop)
            }
            Self::Export { form, since, until, semicolons } => {
                let parameters =
                    [("since", since), ("until", until), ("delimiter", semicolons.then(|| "semicolon".to_owned()))];
                form.api.print_export(
                    &form.build_path(&["export"]),
                    parameters.into_iter().filter_map(|(name, value)| Some((name, value?))),
                )
            }
        }
    }
}
