//! Reads and writes `scenario.json` and `workload.jsonl`.

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use super::fault::FaultJson;
use super::validation::ActionValidator;
use super::workload::ActionJson;
use super::{Link, NameIndex, Net, Node, Room, Scenario, ScenarioNames, ValidationError};
use crate::input::{FileError, parse_json, read_lines, read_text};

const FORMAT_VERSION: u32 = 1;
const SCENARIO_FILE_NAME: &str = "scenario.json";
const WORKLOAD_FILE_NAME: &str = "workload.jsonl";

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ScenarioJson {
    version: u32,
    name: String,
    /// Relative to the directory of `scenario.json`. Without it there is no traffic.
    workload: Option<PathBuf>,
    duration_s: f64,
    drain_s: f64,
    #[serde(skip_serializing_if = "Option::is_none")]
    tree_count: Option<usize>,
    #[serde(skip_serializing_if = "Option::is_none")]
    redundancy: Option<usize>,
    nodes: Vec<Node>,
    links: Vec<Link<String>>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    nets: Vec<Net>,
    #[serde(default)]
    rooms: Vec<Room<String>>,
    #[serde(default)]
    faults: Vec<FaultJson>,
}

impl ScenarioJson {
    fn from_scenario(scenario: &Scenario) -> Self {
        let get_name = |node: usize| scenario.nodes[node].name.clone();
        let convert_room = |room: &Room| Room {
            name: room.name.clone(),
            nodes: room.nodes.iter().copied().map(get_name).collect(),
            urgent_only_nodes: room.urgent_only_nodes.iter().copied().map(get_name).collect(),
            created_at_s: room.created_at_s,
            signed: room.signed,
        };
        Self {
            version: FORMAT_VERSION,
            name: scenario.name.clone(),
            workload: Some(WORKLOAD_FILE_NAME.into()),
            duration_s: scenario.duration_s,
            drain_s: scenario.drain_s,
            tree_count: scenario.tree_count,
            redundancy: scenario.redundancy,
            nodes: scenario.nodes.clone(),
            links: scenario.links.iter().map(|link| link.with_ends(get_name(link.a), get_name(link.b))).collect(),
            nets: scenario.nets.clone(),
            rooms: scenario.rooms.iter().map(convert_room).collect(),
            faults: scenario.faults.iter().map(|fault| FaultJson::from_fault(fault, scenario)).collect(),
        }
    }

    /// Resolves names and validates everything except the workload, which stays empty.
    fn into_scenario(self) -> Result<Scenario, ValidationError> {
        if self.version != FORMAT_VERSION {
            return Err(ValidationError(format!("version is {}, expected {FORMAT_VERSION}", self.version)));
        }
        let node_names = NameIndex::new("nodes", self.nodes.iter().map(|node| &node.name));
        let links = convert_list("links", self.links, |link| {
            Ok(link.with_ends(node_names.resolve_name("a", &link.a)?, node_names.resolve_name("b", &link.b)?))
        })?;
        let rooms = convert_list("rooms", self.rooms, |room| {
            let resolve_names = |field: &str, names: &[String]| {
                names.iter().map(|name| node_names.resolve_name(field, name)).collect::<Result<_, _>>()
            };
            Ok(Room {
                nodes: resolve_names("an entry of nodes", &room.nodes)?,
                urgent_only_nodes: resolve_names("an entry of urgent_only_nodes", &room.urgent_only_nodes)?,
                name: room.name,
                created_at_s: room.created_at_s,
                signed: room.signed,
            })
        })?;
        let Self { name, duration_s, drain_s, tree_count, redundancy, nodes, nets, .. } = self;
        let mut scenario = Scenario {
            name,
            duration_s,
            drain_s,
            tree_count,
            redundancy,
            nodes,
            links,
            nets,
            rooms,
            ..Scenario::default()
        };
        let names = ScenarioNames::new(&scenario);
        scenario.faults = convert_list("faults", self.faults, |fault| fault.into_fault(&names))?;
        scenario.validate()?;
        Ok(scenario)
    }
}

impl Scenario {
    /// Reads and validates `scenario.json` at `path`, and the workload that it names.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        let mut json: ScenarioJson =
            parse_json(&read_text(path)?).map_err(|message| FileError::from_message(path, message))?;
        let workload_path = json.workload.take().map(|relative_path| path.with_file_name(relative_path));
        let mut scenario = json.into_scenario().map_err(|error| FileError::from_message(path, error))?;
        for model_path in scenario.nodes.iter_mut().filter_map(|node| node.text_model.as_mut()) {
            *model_path = std::path::absolute(path.with_file_name(&model_path))
                .map_err(|cause| FileError::from_io(path, cause))?;
        }
        if let Some(workload_path) = workload_path {
            let names = ScenarioNames::new(&scenario);
            let mut validator = ActionValidator::new(&scenario);
            let mut workload = Vec::new();
            read_lines(&workload_path, |line| {
                let action = parse_json::<ActionJson>(line)?.into_action(&names)?;
                validator.validate_action(&action)?;
                workload.push(action);
                Ok(())
            })?;
            scenario.workload = workload;
        }
        Ok(scenario)
    }

    /// Parses and validates the text of a `scenario.json`, without reading its workload.
    pub fn from_json(text: &str) -> Result<Self, ValidationError> {
        parse_json::<ScenarioJson>(text).map_err(ValidationError)?.into_scenario()
    }

    /// Writes `scenario.json` and `workload.jsonl`, creating `output_directory`. Returns the path of the former.
    pub fn save(&self, output_directory: &Path) -> Result<PathBuf, FileError> {
        fs::create_dir_all(output_directory).map_err(|cause| FileError::from_io(output_directory, cause))?;
        write_file(&output_directory.join(WORKLOAD_FILE_NAME), |output| {
            self.workload.iter().try_for_each(|action| {
                serde_json::to_writer(&mut *output, &ActionJson::from_action(action, self))?;
                writeln!(output)
            })
        })?;
        let path = output_directory.join(SCENARIO_FILE_NAME);
        write_file(&path, |output| {
            serde_json::to_writer_pretty(&mut *output, &ScenarioJson::from_scenario(self))?;
            writeln!(output)
        })?;
        Ok(path)
    }
}

fn convert_list<Input, Output>(
    list_name: &str,
    entries: Vec<Input>,
    convert_entry: impl Fn(Input) -> Result<Output, String>,
) -> Result<Vec<Output>, ValidationError> {
    let results = entries.into_iter().map(convert_entry).enumerate();
    results
        .map(|(index, result)| result.map_err(|text| ValidationError(format!("{list_name}[{index}]: {text}"))))
        .collect()
}

fn write_file(
    path: &Path,
    write_content: impl FnOnce(&mut BufWriter<File>) -> io::Result<()>,
) -> Result<(), FileError> {
    let result = File::create(path).map(BufWriter::new).and_then(|mut output| {
        write_content(&mut output)?;
        output.flush()
    });
    result.map_err(|cause| FileError::from_io(path, cause))
}
