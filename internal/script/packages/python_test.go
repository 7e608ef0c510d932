package packages

import "testing"

func TestPythonIsHeldAgainstAScriptsBounds(t *testing.T) {
	for bounds, isMet := range map[string]bool{
		"": true, ">=3.11": true, ">= 3.9, <3.13": true, "==3.12.*": true, "~=3.11": true, ">3.12": true, "!=3.11.*": true, "==3.12.4": true,
		">=3.13": false, ">=3.9,<3.12": false, "==3.12": false, "~=3.11.2": false, "<=3.12": false, "!=3.12.*": false, ">=3.14.0rc1": false,
	} {
		if unmet := UnmetPython("# /// script\n# requires-python = '"+bounds+"'\n# ///\n", "3.12.4"); (unmet == "") != isMet {
			t.Errorf("%q gave %q", bounds, unmet)
		}
	}
}
