//! Checks that the imports between the top-level modules of each large crate point only downward.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

/// From the top. A module may import only those of later layers.
const CORE_LAYERS: &[&[&str]] = &[
    &["lib", "fuzzing"],
    &["dialing"],
    &["node_bundles", "node_config", "node_files", "node_forms", "node_on_demand", "node_rooms"],
    &["node"],
    &["engine"],
    &["event"],
    &["admission", "bundle", "durability", "files", "hints", "receipts", "health"],
    &["broadcast"],
    &["replication"],
    &["tree", "log"],
    &["net"],
    &["link"],
    &["wire"],
    &["status", "token_bucket", "trace"],
];

const SERVER_LAYERS: &[&[&str]] = &[
    &["lib"],
    &["server"],
    &["clients", "operator"],
    &["api", "matrix", "ntfy"],
    &["http"],
    &["provision", "repair", "retention", "service"],
    &["context"],
    &["driver"],
    &["status", "testing"],
    &["loaded_config"],
    &["accounts", "connections"],
    &["room_names", "validation"],
    &["links", "roster", "text"],
    &["config"],
    &["keys"],
    &["clock", "files", "mutex", "problems", "spreadsheet", "web"],
];

const BASE_LAYERS: &[&[&str]] = &[
    &["lib"],
    &["storage", "wire"],
    &["config"],
    &["audience"],
    &["federation"],
    &["room_set"],
    &["message"],
    &["config_error", "copy_on_write", "range_set", "time"],
];

/// Returns the code of the file or directory at `path`, without comments and unit tests.
fn read_code(path: &Path) -> String {
    if path.file_stem().is_some_and(|stem| stem == "tests") {
        return String::new();
    }
    if path.is_dir() {
        return fs::read_dir(path).unwrap().map(|entry| read_code(&entry.unwrap().path())).collect();
    }
    let source = fs::read_to_string(path).unwrap();
    let lines = source.lines().take_while(|line| *line != "mod tests {");
    lines.flat_map(|line| [line.split("//").next().unwrap(), "\n"]).collect()
}

fn split_identifiers(code: &str) -> impl Iterator<Item = &str> {
    code.split(|character: char| !character.is_alphanumeric() && character != '_').filter(|word| !word.is_empty())
}

fn get_source_directory(package: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).with_file_name(package).join("src")
}

#[test]
fn core_modules_import_only_from_lower_layers() {
    check_layers("thicket-core", CORE_LAYERS, ("engine", "replication"));
}

#[test]
fn base_modules_import_only_from_lower_layers() {
    check_layers("thicket-base", BASE_LAYERS, ("storage", "message"));
}

#[test]
fn server_modules_import_only_from_lower_layers() {
    check_layers("thicket-server", SERVER_LAYERS, ("service", "driver"));
}

/// `known_import` is a module and one that it imports, which shows that the code was parsed.
fn check_layers(package: &str, layers: &[&[&str]], known_import: (&str, &str)) {
    let source_directory = get_source_directory(package);
    let root_code = read_code(&source_directory.join("lib.rs"));
    let mut exporting_modules = BTreeMap::new();
    for statement in root_code.split("pub use ").skip(1) {
        let mut names = split_identifiers(statement.split(';').next().unwrap());
        let module = names.next().unwrap();
        exporting_modules.extend(names.filter(|name| name.starts_with(char::is_uppercase)).map(|name| (name, module)));
    }
    let mut imports: BTreeMap<String, BTreeSet<String>> = BTreeMap::new();
    for path in fs::read_dir(&source_directory).unwrap().map(|entry| entry.unwrap().path()) {
        let (module, code) = (path.file_stem().unwrap().to_str().unwrap(), read_code(&path));
        let names = code.split("crate::").skip(1).flat_map(|rest| match rest.strip_prefix('{') {
            Some(list) => split_identifiers(list.split(';').next().unwrap()).take(usize::MAX),
            None => split_identifiers(rest).take(1),
        });
        let modules = names.map(|name| exporting_modules.get(name).copied().unwrap_or(name));
        imports
            .entry(module.to_owned())
            .or_default()
            .extend(modules.filter(|other| *other != module).map(str::to_owned));
    }
    assert!(imports[known_import.0].contains(known_import.1), "the imports were not parsed");
    let find_layer = |module: &str| layers.iter().position(|layer| layer.contains(&module));
    for (module, names) in &imports {
        let layer =
            find_layer(module).unwrap_or_else(|| panic!("module {module} is missing from the layers of {package}"));
        for name in names {
            assert!(
                find_layer(name).is_none_or(|other| other > layer),
                "module {module} imports {name}, which is not below it"
            );
        }
    }
}

/// The files of `thicket-directory`, from the top. Its `lib.rs` declares their shared state, and is in no layer.
const DIRECTORY_LAYERS: &[&[&str]] = &[
    // The inputs.
    &["persistence", "timeline", "timers", "held"],
    &["recovery"],
    &["receiving"],
    &["public_records", "upgrade", "tasks"],
    &["relations"],
    &["commit"],
    &["changes", "history"],
    &["enclosures"],
    // `save_room`, and the rules that it applies.
    &["reconciliation"],
    &["queries", "confirmations", "comparison", "revocations", "subscriptions", "direct"],
    // The outputs.
    &["sending", "pending"],
    &["forms"],
    &["grants", "decryption"],
    &["certificates", "signed_relations", "splitting", "member_starts", "accounts"],
    &["signatures", "authority", "authorship", "replaced_keys"],
    &["action", "entries", "obstacle"],
    // The data, which does not depend on `Directory`.
    &["spans", "table", "legacy"],
    &["room"],
    &["local_state"],
    &["record"],
    &["keys", "frontier"],
    &["state"],
    &["member_coding"],
    &["member"],
    &["marks", "names"],
];

/// Those files all extend `Directory` and `Room`, so their calls need no import.
#[test]
fn directory_files_import_and_call_only_lower_layers() {
    let paths = fs::read_dir(get_source_directory("thicket-directory")).unwrap();
    let read_file = |path: PathBuf| (path.file_stem().unwrap().to_str().unwrap().to_owned(), read_code(&path));
    let mut files = BTreeMap::from_iter(paths.map(|entry| read_file(entry.unwrap().path())));
    files.retain(|file, _| !["lib", "tests"].contains(&file.as_str()));
    let find_layer = |file: &str| DIRECTORY_LAYERS.iter().position(|layer| layer.contains(&file));
    let list_names = |code: &str, prefix: &str| {
        BTreeSet::from_iter(
            code.split(prefix).skip(1).filter_map(|rest| split_identifiers(rest).next().map(str::to_owned)),
        )
    };
    let mut violations = Vec::new();
    for (file, code) in &files {
        let layer = find_layer(file).unwrap_or_else(|| panic!("file {file} is missing from DIRECTORY_LAYERS"));
        // `Room` and `Directory` have some methods of the same name.
        let own_functions = &list_names(code, "fn ") | &list_names(&files["room"], "fn ");
        let imports = list_names(code, "super::");
        for (other, other_code) in files.iter().filter(|(other, _)| *other != file && find_layer(other) <= Some(layer))
        {
            let methods = other_code.split_once("impl Directory").map(|(_, methods)| list_names(methods, "fn "));
            let calls = &(&list_names(other_code, "pub(super) fn ") | &methods.unwrap_or_default()) - &own_functions;
            let calls = calls.into_iter().filter(|name| code.contains(&format!(".{name}(")));
            let names = calls.chain(imports.get(other).cloned());
            violations.extend(names.map(|name| format!("{file} uses {name} of {other}")));
        }
    }
    assert!(violations.is_empty(), "these uses are not of a lower layer: {violations:#?}");
}
