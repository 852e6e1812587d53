// The text of the page in the user's language. Each language has one file in `strings/`.

const LANGUAGE_KEY = "thicket.language";
/** The name of each language in that language, by its code. */
export const LANGUAGE_NAMES = { en: "English", fr: "Français", es: "Español", ar: "العربية" };

export const language =
  [localStorage.getItem(LANGUAGE_KEY) ?? "", ...navigator.languages]
    .map((tag) => tag.split("-")[0])
    .find((code) => Object.hasOwn(LANGUAGE_NAMES, code)) ?? "en";
document.documentElement.lang = language;
document.documentElement.dir = language === "ar" ? "rtl" : "ltr";

const files = [...new Set(["en", language])].map(async (code) => (await fetch(`strings/${code}.json`)).json());
/** @type {Record<string, string | Record<string, string>>} An object has one string for each plural category. */
const strings = Object.assign({}, ...(await Promise.all(files)));

const pluralRules = new Intl.PluralRules(language);
// Counts and times are read out between camps, so every language uses the same digits and a 24-hour clock.
const locale = `${language}-u-nu-latn-hc-h23`;
const numberFormat = new Intl.NumberFormat(locale);
const timeFormat = new Intl.DateTimeFormat(locale, { hour: "2-digit", minute: "2-digit" });
const dateFormat = new Intl.DateTimeFormat(locale, { month: "short", day: "numeric" });
/** A period is a local time of its form, which no time zone may shift. */
const periodDateFormat = new Intl.DateTimeFormat(locale, {
  year: "numeric",
  month: "short",
  day: "numeric",
  timeZone: "UTC",
});

/** A spreadsheet then expects semicolons between cells. */
export const hasDecimalComma = (0.5).toLocaleString(navigator.language).includes(",");

/** @param {string} code */
export function setLanguage(code) {
  localStorage.setItem(LANGUAGE_KEY, code);
  location.reload();
}

/**
 * @param {string} key
 * @returns {key is StringKey}
 */
export function hasString(key) {
  return Object.hasOwn(strings, key);
}

/**
 * Returns the string `key` with each `{name}` replaced by that parameter. The parameter `count` selects the plural form.
 * @param {StringKey} key
 * @param {Record<string, string | number>} [parameters]
 */
export function getText(key, parameters = {}) {
  const forms = strings[key];
  const text = typeof forms === "string" ? forms : (forms[pluralRules.select(Number(parameters.count))] ?? forms.other);
  return text.replace(/\{(\w+)\}/g, (_, name) => {
    const value = parameters[name];
    if (typeof value === "number") return numberFormat.format(value);
    // The isolation marks keep a Latin name from reordering the right-to-left sentence around it.
    return document.dir === "rtl" ? `\u2068${value}\u2069` : value;
  });
}

/** @param {number} unixTimeMs */
export function formatTime(unixTimeMs) {
  const date = new Date(unixTimeMs);
  const isToday = date.toDateString() === new Date().toDateString();
  return isToday ? timeFormat.format(date) : `${dateFormat.format(date)} ${timeFormat.format(date)}`;
}

/** @param {string} period A date, and after a `T` possibly a time. */
export function formatPeriod(period) {
  const [date, ...time] = period.split("T");
  return [periodDateFormat.format(new Date(date)), ...time].join(" ");
}

/**
 * Narrow spaces group the digits, since a point or a comma is a decimal mark to some readers.
 * @param {number} count
 */
export function formatCount(count) {
  return count.toLocaleString("en").replaceAll(",", "\u202f");
}

/**
 * @param {number} value
 * @param {string} unit
 * @param {"short" | "long"} unitDisplay
 */
function formatQuantity(value, unit, unitDisplay) {
  return value.toLocaleString(locale, { style: "unit", unit, unitDisplay });
}

/** @param {number} byteCount */
export function formatKilobytes(byteCount) {
  return formatQuantity(Math.ceil(byteCount / 100) / 10, "kilobyte", "short");
}

/**
 * Rounds up to what an estimate can tell.
 * @param {number} seconds
 */
export function formatDuration(seconds) {
  if (seconds <= 50) return formatQuantity(Math.ceil(seconds / 10) * 10, "second", "long");
  if (seconds <= 5400) return formatQuantity(Math.ceil(seconds / 60), "minute", "long");
  return formatQuantity(Math.ceil(seconds / 3600), "hour", "long");
}
