// Package workspace has every start of a script's job begin with the files that the job first found.
//
// Before the first start in a folder, it keeps the folder's baseline in the user's cache. A later start runs in the folder only if
// that is still as it was. Otherwise it runs in a private copy of the baseline, whose changes are published when the script ends.
//
// merge.go decides what to publish, and only userfolder.go changes a user's folder. A file's bytes are on the disk under another name
// before they lose their own, so publishing may be cut off anywhere and begun again.
// python/src/reprise/_script/effects.py has the steps' half, and journal/script-folders.md the reasons.
package workspace
