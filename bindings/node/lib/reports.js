// Turns the fields that ../reports.cpp lists into the objects of reports.d.ts.
'use strict';

const positions = ['ordered', 'durable', 'horizon', 'confirmed', 'oldestSnapshot'];
const switches = ['open', 'large', 'exclusive', 'keyIsCut', 'isRange', 'exact', 'damaged', 'byQuorum'];

function valueOf(name, value) {
  if (name === 'key' || positions.includes(name)) return value;
  if (switches.includes(name)) return value !== 0n;
  return typeof value === 'bigint' ? Number(value) : value.toString();
}

// A list's length comes before its items.
function reportOf(fields) {
  const report = {};
  for (const [path, value] of fields) {
    const names = path.replace(/_(.)/g, (_, letter) => letter.toUpperCase()).split('.');
    const isList = names.at(-1) === 'length';
    if (isList) names.pop();
    const name = names.pop();
    const owner = names.reduce((outer, inner) => (outer[inner] ??= {}), report);
    owner[name] = isList ? [] : valueOf(name, value);
  }
  return report;
}

module.exports = { reportOf };
