const NONE = "–";
const whole = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const rough = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 });
const unlessMissing = (format) => (value) => (value === undefined || value === null ? NONE : format(value));

export const count = unlessMissing((value) => whole.format(value.rawJSON ?? value));
export const rate = unlessMissing((value) =>
  (value.rawJSON ?? value) < 100 ? rough.format(Number(value.toFixed(1))) : count(value),
);

export const bytes = unlessMissing((value) => {
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
  const size = Number(value.rawJSON ?? value);
  const power = Math.min(Math.floor(Math.log2(Math.max(size, 1)) / 10), units.length - 1);
  return `${rough.format(size / 1024 ** power)} ${units[power]}`;
});

export const duration = unlessMissing((ms) => {
  const [unitMs, unit] = [
    [3_600_000, "h"],
    [60_000, "min"],
    [1000, "s"],
  ].find(([size]) => ms >= size) ?? [1, "ms"];
  return `${rough.format(ms / unitMs)} ${unit}`;
});

export const time = unlessMissing((ms) => `${new Date(ms).toISOString().slice(0, 19).replace("T", " ")} UTC`);

/** A value in one of Iceberg's JSON forms. */
export const literal = (value) => (typeof value === "string" ? value : JSON.stringify(value));

/** A namespace's levels are joined by this in routes and in the console's addresses. */
export const LEVEL_SEPARATOR = "\u001f";

export function typeName(type) {
  switch (type.type) {
    case "struct":
      return `struct<${type.fields.map((field) => `${field.name}: ${typeName(field.type)}`).join(", ")}>`;
    case "list":
      return `list<${typeName(type.element)}>`;
    case "map":
      return `map<${typeName(type.key)}, ${typeName(type.value)}>`;
    default:
      return type;
  }
}
