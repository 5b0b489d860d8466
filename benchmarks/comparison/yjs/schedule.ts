/** The output of `gemlog bench tabs --print-schedule`, with the Yjs identity of each edit. */

export interface Action {
  dueMillis: number;
  kind: "OPEN" | "TYPE" | "DRAG" | "MOVE_CURSOR";
  sizeBytes: number;
  userIndex: number;
  /** That of the user's tab at the time. */
  clientId: number;
}

export interface Edit {
  dueMillis: number;
  /** The Yjs clock of its author after the edit. */
  endClock: number;
}

export interface Room {
  index: number;
  large: boolean;
  editsByClientId: Map<number, Edit[]>;
  finalTextLength: number;
}

export interface Schedule {
  warmupMillis: number;
  durationMillis: number;
  rooms: Room[];
  roomsByUser: Room[];
  /** By due time. */
  actions: Action[];
}

/** The usual size of the update for one typed character. */
const KEYSTROKE_BYTES = 28;

/** Random ids take five bytes in an update, like these. */
const FIRST_CLIENT_ID = 2 ** 31;

export function countCharacters({ sizeBytes }: Action): number {
  return sizeBytes - KEYSTROKE_BYTES + 1;
}

export function parseSchedule(text: string): Schedule {
  const [header, ...lines] = text.trimEnd().split("\n");
  const [warmupMillis, durationMillis] = header.split(" ").map(Number);
  const rooms = new Map<string, Room>();
  const roomsByUser: Room[] = [];
  const actions: Action[] = [];
  let clientId = FIRST_CLIENT_ID;
  let previousUser = "";
  for (const line of lines) {
    const [roomIndex, group, user, dueMillis, kind, size] = line.split(" ");
    const room: Room = rooms.get(roomIndex) ?? {
      index: Number(roomIndex),
      large: group === "large",
      editsByClientId: new Map(),
      finalTextLength: 0,
    };
    rooms.set(roomIndex, room);
    if (previousUser !== `${roomIndex} ${user}`) {
      previousUser = `${roomIndex} ${user}`;
      roomsByUser.push(room);
    }
    const action: Action = {
      dueMillis: Number(dueMillis),
      kind: kind as Action["kind"],
      sizeBytes: Number(size),
      userIndex: roomsByUser.length - 1,
      clientId: kind === "OPEN" ? ++clientId : clientId,
    };
    actions.push(action);
    if (kind === "TYPE" || kind === "DRAG") {
      addEdit(room, action);
    }
  }
  actions.sort((first, second) => first.dueMillis - second.dueMillis);
  return {
    warmupMillis,
    durationMillis,
    rooms: [...rooms.values()],
    roomsByUser,
    actions,
  };
}

function addEdit(room: Room, action: Action): void {
  const edits = room.editsByClientId.get(action.clientId) ?? [];
  room.editsByClientId.set(action.clientId, edits);
  const characterCount = action.kind === "TYPE" ? countCharacters(action) : 0;
  room.finalTextLength += characterCount;
  edits.push({
    dueMillis: action.dueMillis,
    endClock: (edits.at(-1)?.endClock ?? 0) + Math.max(1, characterCount),
  });
}
