/** The binary encoding of docs/wire-format.md. Fixed-size values are lower-case hex, so that `===` compares them. */
import { bytesToHex, concatBytes, hexToBytes } from "@noble/hashes/utils.js";

export type Hex = string;

/** Bytes that do not decode, or a proof that does not hold. */
export class Invalid extends Error {}

export function check(sound: boolean, problem: string): asserts sound {
  if (!sound) {
    throw new Invalid(problem);
  }
}

class Input {
  private at = 0;

  constructor(private readonly bytes: Uint8Array) {}

  get left(): number {
    return this.bytes.length - this.at;
  }

  /** Passes over the next byte if it is this one. */
  skip(byte: number): boolean {
    const found = this.bytes[this.at] === byte;
    this.at += Number(found);
    return found;
  }

  take(size: number): Uint8Array {
    check(size <= this.left, "the message is cut short");
    this.at += size;
    return this.bytes.subarray(this.at - size, this.at);
  }
}

export interface Codec<T> {
  read(input: Input): T;
  encode(value: T): Uint8Array;
}

export type Value<C> = C extends Codec<infer T> ? T : never;
type Fields = Record<string, Codec<unknown>>;

export function decode<T>(codec: Codec<T>, bytes: Uint8Array): T {
  const input = new Input(bytes);
  const value = codec.read(input);
  check(input.left === 0, `${input.left} bytes follow the message`);
  return value;
}

function convert<A, B>(codec: Codec<A>, from: (value: A) => B, to: (value: B) => A): Codec<B> {
  return { read: (input) => from(codec.read(input)), encode: (value) => codec.encode(to(value)) };
}

function limited<T>(codec: Codec<T>, sound: (value: T) => boolean, rule: string): Codec<T> {
  const checked = (value: T) => {
    check(sound(value), rule);
    return value;
  };
  return convert(codec, checked, checked);
}

function raw(size: number): Codec<Uint8Array> {
  const any: Codec<Uint8Array> = { read: (input) => input.take(size), encode: (value) => value };
  return limited(any, (value) => value.length === size, `a value is not ${size} bytes`);
}

export const hex = (size: number): Codec<Hex> => convert(raw(size), bytesToHex, hexToBytes);

export const int: Codec<number> = limited(
  convert(
    raw(4),
    (bytes) => bytes.reduce((sum, byte) => (sum << 8) | byte, 0),
    (value) => Uint8Array.of(value >> 24, value >> 16, value >> 8, value),
  ),
  (value) => (value | 0) === value,
  "a number is not a 32-bit integer",
);

export const long: Codec<bigint> = convert(
  hex(8),
  (digits) => BigInt.asIntN(64, BigInt(`0x${digits}`)),
  (value) => BigInt.asUintN(64, value).toString(16).padStart(16, "0"),
);

export const MAX_CENTS = 1n << 53n;
export const money = limited(long, (cents) => cents >= 0n && cents <= MAX_CENTS, "money is from 0 to 2^53 cents");

export function choice<const T>(...options: T[]): Codec<T> {
  return convert(
    raw(1),
    ([position = 0]) => {
      const option = options[position];
      check(option !== undefined, `byte ${position} where one below ${options.length} belongs`);
      return option;
    },
    (option) => Uint8Array.of(options.indexOf(option)),
  );
}

export const bool = choice(false, true);

/** A count never exceeds the bytes that remain, so a short message cannot ask for much memory. */
function readCount(input: Input): number {
  const count = int.read(input);
  check(count >= 0 && count <= input.left, `a count of ${count} with ${input.left} bytes left`);
  return count;
}

export const bytes: Codec<Uint8Array> = {
  read: (input) => input.take(readCount(input)),
  encode: (value) => concatBytes(int.encode(value.length), value),
};

const fromUtf8 = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });
const toUtf8 = new TextEncoder();

export const text: Codec<string> = convert(
  bytes,
  (content) => {
    try {
      return fromUtf8.decode(content);
    } catch (cause) {
      throw new Invalid("text that is not UTF-8", { cause });
    }
  },
  (value) => toUtf8.encode(value),
);

export function list<T>(item: Codec<T>): Codec<T[]> {
  return {
    read: (input) => Array.from({ length: readCount(input) }, () => item.read(input)),
    encode: (items) => {
      // Not concatBytes: a list may be longer than a call's arguments can be.
      const parts = [int.encode(items.length), ...items.map((value) => item.encode(value))];
      const all = new Uint8Array(parts.reduce((size, part) => size + part.length, 0));
      let at = 0;
      for (const part of parts) {
        all.set(part, at);
        at += part.length;
      }
      return all;
    },
  };
}

export function optional<T>(codec: Codec<T>): Codec<T | undefined> {
  return {
    read: (input) => (bool.read(input) ? codec.read(input) : undefined),
    encode: (value) => (value === undefined ? bool.encode(false) : concatBytes(bool.encode(true), codec.encode(value))),
  };
}

const ADDED_MARK = 255;

interface Added<T> extends Codec<T | undefined> {
  added: true;
}

/** A field that its record gained later. It takes no bytes where it is absent, so older values keep their encodings. */
export function added<T>(codec: Codec<T>): Added<T> {
  return {
    added: true,
    read: (input) => (input.skip(ADDED_MARK) ? codec.read(input) : undefined),
    encode: (value) =>
      value === undefined ? Uint8Array.of() : concatBytes(Uint8Array.of(ADDED_MARK), codec.encode(value)),
  };
}

type Values<F> = { [K in keyof F as F[K] extends Added<unknown> ? never : K]: Value<F[K]> } & {
  [K in keyof F as F[K] extends Added<unknown> ? K : never]?: Value<F[K]>;
};

export function record<F extends Fields>(fields: F): Codec<Values<F>> {
  const entries = Object.entries(fields);
  return {
    read: (input) => {
      const values: Record<string, unknown> = {};
      for (const [name, codec] of entries) {
        const value = codec.read(input);
        if (value !== undefined || !("added" in codec)) {
          values[name] = value;
        }
      }
      return values as Values<F>;
    },
    encode: (value) =>
      concatBytes(...entries.map(([name, codec]) => codec.encode((value as Record<string, unknown>)[name]))),
  };
}

type Tagged<F> = { [K in keyof F]: { type: K } & Value<F[K]> }[keyof F];

/** Records tagged from 1, in the order given. */
export function union<F extends Record<string, Codec<object>>>(members: F): Codec<Tagged<F>> {
  const tag = choice(undefined, ...Object.keys(members)) as Codec<string>;
  const member = (type: string) => members[type] as Codec<object>;
  return {
    read: (input) => {
      const type = tag.read(input);
      return { type, ...member(type).read(input) } as Tagged<F>;
    },
    encode: (value) => concatBytes(tag.encode(value.type as string), member(value.type as string).encode(value)),
  };
}
